"""A change that a manager's failure interrupts is finished exactly once.

One `snapshot restore --force` command runs with two managers. The first manager freezes after the
pool has applied the restore and before etcd records that. A host sees the restored data, attaches
the volume and writes it. The command then repeats its request, with the same Idempotency-Key, on
the second manager, which restores the volume again: the acknowledged write is lost and the host
is fenced.

--control: the manager freezes one step later, after etcd has recorded the result.
"""

from concurrent.futures import ThreadPoolExecutor

import nbd

from cluster.etcd import EtcdProxy
from harness.api import get_address
from harness.gateway import Gateway
from harness.pairs import start_second_manager
from harness.reproducer import IS_CONTROL, run_script, start_cluster

BLOCK_SIZE = 4096


def run_case():
    with start_cluster() as cluster, EtcdProxy(get_address(cluster, "etcd")) as proxy:
        cluster.create_volume("records", "4M")
        with Gateway(cluster, ["records"]) as gateway:
            handle = gateway.connect("records")
            handle.pwrite(b"S" * BLOCK_SIZE, 0)
            cluster.run("snapshot", "create", "records@nightly")
            handle.pwrite(b"X" * BLOCK_SIZE, 0)
            handle.shutdown()
        start_second_manager(cluster)
        # The proxy only selects the instant at which the first manager is frozen.
        config_text = cluster.config_path.read_text()
        cluster.run_dev("kill", "manager")
        cluster.config_path.write_text(
            config_text.replace(get_address(cluster, "etcd"), f"127.0.0.1:{proxy.server_port}")
        )
        cluster.run_dev("start", "manager")
        cluster.config_path.write_text(config_text)
        cluster.run("volume", "list")
        # The second manager has caught up with the pools, as one that has run for a while has.
        cluster.run_dev("pause", "manager")
        cluster.create_volume("unrelated", "1M")
        cluster.run_dev("resume", "manager")

        proxy.hold_at("after completion" if IS_CONTROL else "before completion")
        with ThreadPoolExecutor() as executor:
            command = executor.submit(
                cluster.run,
                "snapshot",
                "restore",
                "records@nightly",
                "--yes",
                "--force",
                expected_status=None,
            )
            assert proxy.is_holding.wait(30), "the manager did not reach the completion"
            cluster.run_dev("pause", "manager")
            proxy.release_transaction(should_forward=False)
            with Gateway(cluster, ["records"]) as gateway:
                handle = gateway.connect("records")
                assert handle.pread(512, 0)[:1] == b"S", "the restore was not applied"
                handle.pwrite(b"N" * BLOCK_SIZE, 0)
                print("the volume is restored, and a new write is acknowledged")
                result = command.result()
                print(f"snapshot restore: status {result.returncode} {result.stderr.strip()}")
                try:
                    handle.pwrite(b"N" * BLOCK_SIZE, BLOCK_SIZE)
                except nbd.Error as error:
                    print(f"the host's next write fails: {error}")
        cluster.run_dev("kill", "manager")
        proxy.shutdown()
        with Gateway(cluster, ["records"], "--read-only") as gateway:
            actual = bytes(gateway.connect("records").pread(512, 0)[:1])
        return actual != b"N", f"block 0 has {actual!r}, expected the acknowledged b'N'"


run_script(run_case)
