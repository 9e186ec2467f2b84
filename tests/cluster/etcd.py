"""Direct access to a test cluster's etcd, and a proxy that can hold one transaction."""

import base64
import contextlib
import http.server
import json
import threading

from harness.api import get_address, send_http_request

ROOT_PREFIX = "/pairstore/1/"
MAX_TRANSACTION_SIZE = 128
# The first operation of a transaction that has this kind and a key with this substring names it.
STEP_OPERATIONS = (("request_put", b"/intents/", "intent"),
                   ("request_delete_range", b"/intents/", "completion"),
                   ("request_put", b"/volumes/", "entry"),
                   ("request_put", b"/request-effects/", "effect"),
                   ("request_put", b"/responses/", "response"),
                   ("request_range", b"/responses/", "response lookup"))


def send_range_request(cluster, method, prefix):
    keys = {"key": ROOT_PREFIX + prefix, "range_end": ROOT_PREFIX + prefix + "\x7f"}
    body = json.dumps({name: base64.b64encode(key.encode()).decode() for name, key in keys.items()})
    address = get_address(cluster, "etcd")
    status, response = send_http_request(address, "POST", f"/v3/kv/{method}", body.encode(), {})
    assert status == 200, response
    return json.loads(response)


def read_prefix(cluster, prefix):
    return {
        base64.b64decode(entry["key"]).decode().removeprefix(ROOT_PREFIX + prefix):
            base64.b64decode(entry["value"]).decode()
        for entry in send_range_request(cluster, "range", prefix).get("kvs", [])
    }


def delete_prefix(cluster, prefix):
    send_range_request(cluster, "deleterange", prefix)


def classify_transaction(body):
    """Return the name of the step of a change that the transaction is, or None."""
    for request in json.loads(body).get("success", []):
        for kind, key, step in STEP_OPERATIONS:
            if kind in request and key in base64.b64decode(request[kind]["key"]):
                return step
    return None


class EtcdProxy(http.server.ThreadingHTTPServer):
    def __init__(self, etcd_address):
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        self.etcd_address = etcd_address
        self.is_holding = threading.Event()
        self._is_released = threading.Event()
        self._held_step = None
        self._skip_count = 0
        self._should_forward = True
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()

    def hold_at(self, step, skip_count=0):
        """Hold a transaction that reaches step, such as "before intent", after skip_count."""
        self._skip_count = skip_count
        self.is_holding.clear()
        self._is_released = threading.Event()
        self._held_step = step

    def release_transaction(self, should_forward):
        self._should_forward = should_forward
        self._is_released.set()

    def pass_step(self, step):
        if step != self._held_step:
            return True
        self._skip_count -= 1
        if self._skip_count >= 0:
            return True
        self._held_step = None
        self.is_holding.set()
        self._is_released.wait()
        return self._should_forward


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        kind = classify_transaction(body)
        if not self.server.pass_step(f"before {kind}"):
            return
        status, response = send_http_request(self.server.etcd_address, "POST", self.path, body, {})
        if not self.server.pass_step(f"after {kind}"):
            return
        with contextlib.suppress(ConnectionError):  # The test may have killed the manager.
            self.send_response_only(status)
            self.send_header("Content-Length", len(response))
            self.send_header("Connection", "close")
            self.end_headers()
            self.wfile.write(response)


def restart_manager_with_proxy(cluster, proxy):
    """A manager reads the addresses of etcd only when it starts."""
    config_text = cluster.config_path.read_text()
    cluster.run_dev("kill", "manager")
    cluster.config_path.write_text(
        config_text.replace(proxy.etcd_address, f"127.0.0.1:{proxy.server_port}"))
    cluster.run_dev("start", "manager")
    cluster.config_path.write_text(config_text)


def write_keys(cluster, values):
    """Store a dictionary of bytes by key, in transactions of etcd's maximum size."""
    requests = [
        {"request_put": {"key": base64.b64encode((ROOT_PREFIX + key).encode()).decode(),
                         "value": base64.b64encode(value).decode()}}
        for key, value in values.items()]
    address = get_address(cluster, "etcd")
    for index in range(0, len(requests), MAX_TRANSACTION_SIZE):
        body = json.dumps({"success": requests[index:index + MAX_TRANSACTION_SIZE]})
        status, response = send_http_request(address, "POST", "/v3/kv/txn", body.encode(), {})
        assert status == 200, response
