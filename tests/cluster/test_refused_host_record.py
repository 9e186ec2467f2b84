from cluster.etcd import write_keys
from harness.cluster import CONTROLLERS, STALL_TOLERANT_SETTINGS, WATCHDOGS
from harness.hosts import register_host
from harness.waiting import wait_until

# A HostRecord that allows its NQN alone and has none. Its name sorts before the other host's.
REFUSED_RECORD = b"\x0a\x01a" b"\x10\x01" b"\x21" b"12345678" b"\x30\x01"


def test_record_that_the_pools_refuse_does_not_delay_a_revocation(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start(settings=STALL_TOLERANT_SETTINGS)
    host = register_host(cluster, "db1", cluster.create_volume("data", "1M"))
    read = ("bench", "data", "--keep-data", "--read-fraction", "1", "--duration", "10ms")
    host.run(*read)
    write_keys(cluster, {"hosts/a": REFUSED_RECORD, "hosts-state": b"pending"})
    cluster.run_dev("kill", *WATCHDOGS, *CONTROLLERS)
    deletion = cluster.run("host", "delete", "db1", "--timeout", "2s", expected_status=1)
    assert "a manager applies it to the others when they return" in deletion.stderr
    cluster.run_dev("start", *WATCHDOGS, *CONTROLLERS)
    cluster.wait_for_pools(state="online")
    wait_until(lambda: host.run(*read, expected_status=None).returncode != 0, "db1 is refused")
    assert "credential" in host.run(*read, expected_status=1).stderr
    wait_until(lambda: "host 'a' has no NQN" in cluster.read_log("manager"),
               "the manager reports the refused record")
