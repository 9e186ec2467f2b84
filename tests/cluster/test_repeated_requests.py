"""Random requests of every kind are duplicated, delayed and repeated on two managers.

All final responses to one key must be equal. A refusal, and any attempt after the first that had an
effect, must leave the cluster as it was.
"""

import dataclasses
import json
import random
import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster.etcd import EtcdProxy
from cluster.test_api import OPERATIONS
from cluster.test_manager_failures import restart_manager_with_proxy, start_second_manager
from harness.api import ApiClient, get_address, send_http_request
from harness.gateway import Gateway
from harness.ports import reserve_ports
from harness.waiting import wait_until

ROUND_COUNT = 3
BLOCK_SIZE = 4096
FIRST_MANAGER, SECOND_MANAGER = 0, 1
CATALOG_STEPS = ("before intent", "after intent", "before completion", "before response")
RECORD_STEPS = ("before effect", "after effect", "before response")


@dataclasses.dataclass
class Request:
    method: str
    path: str
    body: object = None
    steps: tuple = CATALOG_STEPS  # At which the first manager can be frozen.
    key: str = ""
    responses: list = dataclasses.field(default_factory=list)  # The final ones.


def generate_scenarios(generator):
    """Return lists of requests. Each request is undone or superseded by a later one in its list."""
    def change_record(method, path, body=None):
        return Request(method, path, body, RECORD_STEPS)

    def send_command(method, path):
        return Request(method, path, None, ())

    def make_updates(method, suffix, *bodies):
        return [Request(method, f"/v1/volumes/db/{suffix}", body) for body in bodies]

    size_bytes = generator.randrange(1, 9) << 20
    volume = {"name": "scratch", "size_bytes": size_bytes}
    snapshots = {"name": "hourly", "volumes": generator.choice([["db"], ["db", "log"]])}
    token = {"name": "backup", "role": "read-only"}
    return [
        [Request("POST", "/v1/volumes", volume),
         Request("PUT", "/v1/volumes/scratch/size", {"size_bytes": 2 * size_bytes}),
         Request("DELETE", "/v1/volumes/scratch"),
         Request("DELETE", "/v1/volumes/scratch"),
         Request("POST", "/v1/volumes/db/clones", {"name": "scratch"}),
         Request("POST", "/v1/volumes", volume),
         Request("DELETE", "/v1/volumes/scratch")],
        [Request("POST", "/v1/snapshots", snapshots),
         Request("POST", "/v1/snapshots/restore", snapshots),
         Request("POST", "/v1/snapshots/delete", snapshots)],
        make_updates("PATCH", "limits", {"weight": generator.randrange(1, 99)}, {"weight": 100}),
        make_updates("PUT", "reserved", {"reserved": True}, {"reserved": False}),
        make_updates("PUT", "shared", {"shared": True}, {"shared": False}),
        [Request("PUT", "/v1/volumes/log/hosts/db1"),
         Request("PUT", "/v1/volumes/log/writer", {"host": "db1"}),
         Request("PUT", "/v1/volumes/log/writer", {"host": ""}),
         Request("POST", "/v1/volumes/log/unfence", {"writer": "db1"}),
         Request("DELETE", "/v1/volumes/log/persistent-reservation"),
         Request("DELETE", "/v1/volumes/log/hosts/db1")],
        [change_record("POST", "/v1/hosts", {"name": "db2"}),
         change_record("POST", "/v1/hosts/db2/credential"),
         change_record("POST", "/v1/hosts/db2/overlap"),
         change_record("DELETE", "/v1/hosts/db2/overlap"),
         change_record("PATCH", "/v1/hosts/db2", {"nqn": "nqn.2014-08.example:db2"}),
         change_record("DELETE", "/v1/hosts/db2")],
        [change_record("POST", "/v1/tokens", token),
         change_record("DELETE", "/v1/tokens/backup"),
         change_record("DELETE", "/v1/tokens/backup")],
        [change_record("POST", "/v1/moves", {"volumes": ["moved"], "to": "pair0-b"}),
         change_record("POST", "/v1/moves", {"volumes": ["moved"], "to": "pair0-a"}),
         send_command("DELETE", "/v1/moves/1-pair0-a-pool0")],
        [change_record("POST", "/v1/pairs/pair1/drain"),
         change_record("DELETE", "/v1/pairs/pair1"),
         change_record("PUT", "/v1/pairs/pair1")],
        [send_command("POST", "/v1/controllers/pair1-a/takeover"),
         send_command("POST", "/v1/controllers/pair1-a/giveback")],
        [send_command("PUT", "/v1/pools/pair0-a-pool0"),
         send_command("POST", "/v1/catalog/rebuild")],
    ]


class RequestDriver:
    def __init__(self, cluster, proxy, executor, generator):
        self.cluster, self.proxy, self.executor = cluster, proxy, executor
        self.generator = generator
        self.api = ApiClient(cluster)
        self.api.address = get_address(cluster, "managers", SECOND_MANAGER)
        self.finished_requests = []

    def send_attempt(self, request, manager_index):
        """Return True if the response is final."""
        body = None if request.body is None else json.dumps(request.body).encode()
        headers = {"Authorization": f"Bearer {self.api.token}", "Idempotency-Key": request.key}
        try:
            response = send_http_request(get_address(self.cluster, "managers", manager_index),
                                         request.method, request.path, body, headers)
        except ConnectionError:
            return False
        if response[0] in (503, 504):
            return False
        assert response[0] < 500, (request, response)
        request.responses.append(response)
        assert response == request.responses[0], request
        return True

    def finish_request(self, request, manager_index=SECOND_MANAGER):
        wait_until(lambda: self.send_attempt(request, manager_index), f"{request} has an outcome")

    def exchange_block(self, new_block=None):
        with Gateway(self.cluster, ["db"], *([] if new_block else ["--read-only"])) as gateway:
            handle = gateway.connect("db")
            if new_block:
                handle.pwrite(new_block, 0)
            block = bytes(handle.pread(BLOCK_SIZE, 0))
            handle.shutdown()
        return block

    def read_state(self, request):
        def read_list(kind, *ignored_keys):
            listing = self.api.send_request("GET", f"/v1/{kind}")
            assert not listing.get("errors")
            return [{key: value for key, value in item.items() if key not in ignored_keys}
                    for item in listing[kind]]

        wait_until(lambda: not read_list("moves"), "every move has ended")
        wait_until(lambda: all(pair["state"] != "indexing" for pair in read_list("pairs")))
        return {"volumes": read_list("volumes", "used_bytes"),
                "snapshots": read_list("snapshots", "exclusive_bytes"),
                "pairs": read_list("pairs", "volume_count"),
                "hosts": read_list("hosts"),
                "tokens": read_list("tokens"),
                "data": self.exchange_block() if "restore" in request.path else None}

    def prepare_state(self, request):
        """Return the state, after making the effect of a restore visible in it."""
        if "restore" in request.path:
            self.exchange_block(self.generator.randbytes(BLOCK_SIZE))
        return self.read_state(request)

    def check_no_effect(self, request, run_attempt):
        expected = self.prepare_state(request)
        run_attempt()
        assert self.read_state(request) == expected, request

    def run_duplicated(self, request):
        previous_state = self.prepare_state(request)
        for attempt in [self.executor.submit(self.finish_request, request, manager_index)
                        for manager_index in (FIRST_MANAGER, SECOND_MANAGER, SECOND_MANAGER)]:
            attempt.result()
        self.check_refusal(request, previous_state)

    def check_refusal(self, request, previous_state):
        if request.responses[0][0] != 200:
            assert self.read_state(request) == previous_state, request

    def run_delayed(self, request, later_requests):
        """Freeze the first manager in request, and resume it after later_requests."""
        previous_state = self.prepare_state(request)
        step = self.generator.choice((None, *request.steps))
        print(f"delaying {request.key} at {step}")
        self.proxy.hold_at(step)
        if step is None:
            self.cluster.run_dev("pause", "manager")
        late_attempt = self.executor.submit(self.send_attempt, request, FIRST_MANAGER)
        if step is not None:
            wait_until(lambda: self.proxy.is_holding.is_set() or late_attempt.done())
            self.cluster.run_dev("pause", "manager")
        has_effect = self.read_state(request) != previous_state
        if not has_effect:
            self.finish_request(request)
            self.check_refusal(request, previous_state)
        for later_request in later_requests:
            self.finish_request(later_request)

        def resume_manager():
            self.proxy.release_transaction(should_forward=True)
            self.cluster.run_dev("resume", "manager")
            late_attempt.result()

        attempts = [resume_manager, lambda: self.finish_request(request)]
        for run_attempt in self.generator.sample(attempts, len(attempts)):
            self.check_no_effect(request, run_attempt)

    def run_scenario(self, requests):
        for request in requests:
            request.key = f"{request.method} {request.path} {self.generator.getrandbits(64)}"
        remaining = list(requests)
        while remaining:
            request = remaining.pop(0)
            if self.generator.random() < 0.3:
                self.run_duplicated(request)
                continue
            later_count = self.generator.randrange(2)
            self.run_delayed(request, remaining[:later_count])
            del remaining[:later_count]
        self.finished_requests += requests
        for request in self.generator.sample(self.finished_requests, 2):
            self.check_no_effect(request, lambda: self.finish_request(request, FIRST_MANAGER))


def test_scenarios_use_every_route_that_changes_something():
    requests = [request for scenario in generate_scenarios(random.Random(0))
                for request in scenario]
    for method, path in OPERATIONS:
        pattern = re.sub(r"\{\w+\}", "[^/]+", path)
        assert method == "GET" or any(
            request.method == method and re.fullmatch(pattern, request.path)
            for request in requests), f"{method} {path}"


@pytest.mark.parametrize("seed", [1, 2])
def test_every_request_has_one_outcome(unstarted_cluster, seed):
    cluster = unstarted_cluster.start("--pairs", 2, pool_size="128M")
    for name in ("db", "log", "moved"):
        cluster.create_volume(name, "1M")
    ApiClient(cluster).send_request("POST", "/v1/hosts", {"name": "db1"})
    generator = random.Random(seed)
    with (reserve_ports() as port, EtcdProxy(get_address(cluster, "etcd")) as proxy,
          ThreadPoolExecutor() as executor):
        start_second_manager(cluster, port)
        restart_manager_with_proxy(cluster, proxy)
        driver = RequestDriver(cluster, proxy, executor, generator)
        try:
            for _ in range(ROUND_COUNT):
                scenarios = generate_scenarios(generator)
                for scenario in generator.sample(scenarios, len(scenarios)):
                    driver.run_scenario(scenario)
        finally:
            proxy.release_transaction(should_forward=False)
            cluster.run_dev("kill", "manager")
            proxy.shutdown()
    statuses = [request.responses[0][0] for request in driver.finished_requests]
    assert statuses.count(200) > 0.75 * len(statuses)
