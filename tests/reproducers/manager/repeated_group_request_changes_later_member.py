"""A repeated request for a host group changes the mapping of a host that joined later.

Trigger: A group is mapped and unmapped, db2 joins it, and etcd is emptied. The mapping is repeated
with its Idempotency-Key. With --unmap, the two requests are exchanged.
Effect: db2 writes the volume. With --unmap, its running gateway gets EPERM.
--control keeps etcd's directory.
"""

import shutil
import sys

import nbd

from harness.api import ApiClient, send_http_request
from harness.gateway import Gateway
from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.waiting import wait_until

VOLUME = "records"
PATH = f"/v1/volumes/{VOLUME}/host-groups/pharmacy"
IS_UNMAPPING = "--unmap" in sys.argv


def run_case():
    with start_cluster(pool_size="64M") as cluster:
        api = ApiClient(cluster)
        method, inverse_method = ("DELETE", "PUT") if IS_UNMAPPING else ("PUT", "DELETE")
        headers = {"Authorization": f"Bearer {api.token}", "Idempotency-Key": "first"}

        def try_send_request():
            return send_http_request(api.address, method, PATH, None, headers)[0] < 500

        def restart_etcd_and_repeat_request():
            cluster.stop_node("etcd")
            if not IS_CONTROL:
                shutil.rmtree(cluster.directory / "etcd")
            cluster.run_dev("start", "etcd")
            wait_until(
                lambda: not cluster.run("catalog", "rebuild", expected_status=None).returncode)
            wait_until(try_send_request, "the repetition is answered")

        cluster.create_volume(VOLUME, "4M")
        register_host(cluster, "db1")
        host = register_host(cluster, "db2")
        cluster.run("host", "set-group", "db1", "pharmacy")
        api.send_request(inverse_method, PATH)
        api.send_request(method, PATH, headers=headers)
        api.send_request(inverse_method, PATH)
        cluster.run("host", "set-group", "db2", "pharmacy")

        if IS_UNMAPPING:
            with Gateway(host, [VOLUME]) as gateway:
                handle = gateway.connect(VOLUME)
                restart_etcd_and_repeat_request()
                try:
                    handle.pwrite(bytes(512), 0)
                except nbd.Error as error:
                    return True, f"the repetition has unmapped db2: {error}"
            return False, "db2 keeps its mapping"
        restart_etcd_and_repeat_request()
        if not cluster.run_json("volume", "show", VOLUME)["hosts"]:
            return False, "the volume stays unmapped"
        with Gateway(host, [VOLUME]) as gateway:
            gateway.connect(VOLUME).pwrite(bytes(512), 0)
        return True, "the repetition has mapped the volume to db2, which writes it"


run_script(run_case)
