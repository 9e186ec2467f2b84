"""A host never reaches another volume through the device of a former mapping.

Case: no node fails. A host is logged in and reads the volume 'former', mapped read-only at LUN 0,
which is then unmapped. 254 snapshots are mapped and unmapped, as for a night's backup, and then
'successor' is mapped. It gets LUN 0, and a read of the old device returns its data with status
GOOD.

--control maps 'former' read-write, which retires its LUN.
"""

from harness.gateway import Gateway
from harness.iscsi_clients import GOOD, IscsiHost, Session, make_block_cdb
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.units import SECTOR_SIZE

READ_CDB = make_block_cdb(0x88, 0, SECTOR_SIZE)


def run_case():
    with start_manual_cluster() as cluster:
        for name in ("former", "successor"):
            cluster.create_volume(name, "1M")
            with Gateway(cluster, [name]) as gateway:
                gateway.connect(name).pwrite(name.encode().ljust(SECTOR_SIZE), 0)
        cluster.run("snapshot", "create", "former@nightly")
        host = IscsiHost.register(cluster, "db1")
        cluster.run("volume", "map", "former", "db1", *([] if IS_CONTROL else ["--read-only"]))
        lun = host.find_lun("former")
        session = Session(host, lun, lun["portals"][0])
        assert (
            session.execute_after_attentions(READ_CDB, read_size=SECTOR_SIZE).data[:6] == b"former"
        )
        cluster.run("volume", "unmap", "former", "db1")
        for _ in range(254):
            cluster.run("volume", "map", "former@nightly", "db1", "--read-only")
            cluster.run("volume", "unmap", "former@nightly", "db1")
            session.execute(bytes(6))  # Answers the target's pings.
        cluster.run("volume", "map", "successor", "db1", "--read-only")
        response = session.execute_after_attentions(READ_CDB, read_size=SECTOR_SIZE)
        return (
            response.status == GOOD and response.data.startswith(b"successor"),
            (
                f"'former' had LUN {lun['lun']} and 'successor' got LUN "
                f"{host.find_lun('successor')['lun']}; a read of the old device has status "
                f"{response.status} and data {response.data[:9]!r}"
            ),
        )


run_script(run_case)
