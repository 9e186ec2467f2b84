"""No write of a fenced initiator applies again until an operator lifts the fence.

Case: an NVMe host writes a volume, is fenced, and is deleted. Sixteen other hosts with 16 IQNs each
hold the volume in turn, and are fenced and deleted too. The first NQN is registered and mapped
again. Its initiator, which has kept reconnecting, applies its old write without `volume unfence`.

--control deletes 15 other hosts.
"""

from harness.log_damage import OWNER, VOLUME
from harness.nvme_initiator import SUCCESS, NvmeInitiator, get_namespace_id
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster


def fence_and_delete_host(cluster, name):
    cluster.run("volume", "release", VOLUME)
    cluster.run("volume", "unmap", VOLUME, name)
    cluster.run("host", "delete", name)


def run_case():
    with start_manual_cluster() as cluster:
        cluster.create_volume(VOLUME, "4M")
        host = NvmeInitiator(cluster, "db1", VOLUME)
        namespace_id = get_namespace_id(cluster, VOLUME)
        assert host.connect_path(OWNER).write_sector(namespace_id, b"0") == SUCCESS
        fence_and_delete_host(cluster, "db1")
        for index in range(15 if IS_CONTROL else 16):
            name = f"other{index}"
            options = [
                word
                for number in range(16)
                for word in ("--iqn", f"iqn.2027-01.test:{name}-{number}")
            ]
            cluster.run("host", "create", name, *options, "--output", cluster.directory / name)
            cluster.run("volume", "map", VOLUME, name)
            cluster.run("volume", "claim", VOLUME, "--host", name)
            fence_and_delete_host(cluster, name)
        host.host_file.unlink()
        path = NvmeInitiator(cluster, "db1", VOLUME).connect_path(OWNER)
        status = path.write_sector(namespace_id, b"s")
        return (
            status == SUCCESS,
            (
                f"the fenced initiator's write has status {status:#x}, and the "
                f"sector holds {path.read_sector(namespace_id).data[:1]!r}"
            ),
        )


run_script(run_case)
