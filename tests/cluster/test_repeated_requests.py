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

from cluster.etcd import EtcdProxy, restart_manager_with_proxy
from cluster.test_api import DESCRIPTION, OPERATIONS
from cluster.test_manager_failures import start_second_manager
from harness.api import ApiClient, get_address, send_http_request
from harness.gateway import Gateway
from harness.ports import reserve_ports
from harness.sites import connect_sites, wait_for_state
from harness.waiting import wait_until

ROUND_COUNT = 3
BLOCK_SIZE = 4096
SPACE_KEYS = ("used_bytes", "logical_bytes")  # They change at checkpoints.
FIRST_MANAGER, SECOND_MANAGER = 0, 1
CATALOG_STEPS = ("before intent", "after intent", "before completion", "before response")
RECORD_STEPS = ("before effect", "after effect", "before response")
# They ignore an Idempotency-Key.
ROUTES_WITHOUT_KEY = ("/v1/controllers/{name}/measure",
                      "/v1/attachments", "/v1/hosts/{name}/secrets", "/v1/relay/changes",
                      "/v1/relay/commands", "/v1/relay/queries", "/v1/process/restart")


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


def generate_inventory_scenarios():
    """The same for labels, renames, refreshes and host groups."""
    def label(kind, name, value, steps):
        return Request("PATCH", f"/v1/{kind}/{name}/labels", {"labels": {"site": value}}, steps)

    # A group's mappings are separate changes, so a frozen attempt leaves some of them applied.
    def change_group(method, path, body=None):
        return Request(method, path, body, ())

    return [
        [label("volumes", "db", value, CATALOG_STEPS) for value in ("east", "west", None)],
        [label("hosts", "db1", value, RECORD_STEPS) for value in ("east", "west", None)],
        [Request("POST", "/v1/volumes/log/rename", {"name": "renamed"}),
         Request("POST", "/v1/volumes/renamed/rename", {"name": "log"})],
        [*[Request("POST", "/v1/snapshots", {"name": name, "volumes": ["db"]})
           for name in ("old", "new")],
         Request("POST", "/v1/volumes/db@old/clones", {"name": "copy"}),
         *[Request("POST", "/v1/volumes/copy/refresh", {"from": f"db@{name}"})
           for name in ("new", "old", "new")],
         Request("DELETE", "/v1/volumes/copy", {"purge": True}),
         *[Request("POST", "/v1/snapshots/delete", {"name": name, "volumes": ["db"]})
           for name in ("old", "new")]],
        [change_group("PUT", "/v1/hosts/db1/group", {"group": "databases"}),
         change_group("PUT", "/v1/volumes/log/host-groups/databases"),
         change_group("DELETE", "/v1/volumes/log/host-groups/databases"),
         change_group("PUT", "/v1/volumes/log/host-groups/databases"),
         change_group("PUT", "/v1/hosts/db1/group", {"group": ""}),
         change_group("PUT", "/v1/hosts/db1/group", {"group": "databases"}),
         change_group("DELETE", "/v1/volumes/log/host-groups/databases"),
         change_group("PUT", "/v1/hosts/db1/group", {"group": ""})],
    ]


def generate_protection_scenarios(generator, uuids):
    """The same for deleted volumes, locks, groups and schedules. uuids is by volume name."""
    snapshots = {"name": f"locked{generator.getrandbits(32)}", "volumes": ["db"]}
    schedule = {"name": "yearly", "group": "records", "interval_seconds": 365 * 86400, "keep": 1}
    undeletion = ("POST", f"/v1/deleted-volumes/{uuids['moved']}/undelete", {"name": "moved"})
    return [
        [Request("DELETE", "/v1/volumes/moved"), Request(*undeletion),
         Request("DELETE", "/v1/volumes/moved"), Request(*undeletion)],
        [Request("DELETE", "/v1/volumes/purged"),
         Request("DELETE", f"/v1/deleted-volumes/{uuids['purged']}", None, RECORD_STEPS)],
        [Request("POST", "/v1/snapshots", snapshots),
         Request("POST", "/v1/snapshots/lock", snapshots | {"lock_seconds": 3600})],
        [Request("POST", "/v1/groups", {"name": "records", "volumes": ["db"]}),
         Request("POST", "/v1/groups/records/add", {"volumes": ["log"]}),
         Request("POST", "/v1/schedules", schedule),
         Request("POST", "/v1/groups/records/remove", {"volumes": ["db"]}),
         Request("DELETE", "/v1/schedules/yearly"),
         Request("DELETE", "/v1/groups/records")],
    ]


def generate_replication_scenarios(credential):
    """The same for remotes and replications. credential is for another cluster."""
    def change_record(method, path, body=None):
        return Request(method, path, body, RECORD_STEPS)

    path = "/v1/replications/records"
    replication = {"name": "records", "remote": "west", "volumes": ["db"], "interval_seconds": 60}
    return [
        [change_record("POST", "/v1/remotes/north/credential"),
         change_record("POST", "/v1/remotes/north/credential", {"rotate": True}),
         change_record("DELETE", "/v1/remotes/north/credential")],
        [change_record("PUT", "/v1/remotes/west", credential),
         Request("POST", "/v1/replications", replication),
         Request("POST", f"{path}/add", {"volumes": ["log"]}),
         Request("POST", f"{path}/remove", {"volumes": ["log"]}),
         Request("DELETE", path),
         change_record("DELETE", "/v1/remotes/west")],
        # The test's steps are separate changes, so a frozen attempt leaves some of them applied.
        [Request("POST", "/v1/replications/incoming/test", None, ()),
         Request("DELETE", "/v1/volumes/replica-test", {"purge": True}),
         Request("POST", "/v1/replications/incoming/promote"),
         Request("POST", "/v1/replications/incoming/reverse", {"undo_promotion": True})],
    ]


def start_incoming_replication(cluster, other):
    """Return a credential with which cluster can send to other."""
    connect_sites(other.start(pool_size="128M"), "south", cluster, "east")
    connect_sites(cluster, "east", other, "south")
    other.run("replication", "create", "incoming", "--volume", other.create_volume("replica", "1M"),
              "--to", "east", "--every", "365d")
    wait_for_state(cluster, "incoming", "receiving")
    return json.loads((cluster.directory / "south.json").read_text())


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
                    for item in listing[kind.removeprefix("deleted-")]]

        wait_until(lambda: not read_list("moves"), "every move has ended")
        wait_until(lambda: all(pair["state"] != "indexing" for pair in read_list("pairs")))
        wait_until(lambda: all(entry["role"] != "demoted" for entry in read_list("replications")))
        return {"volumes": read_list("volumes", *SPACE_KEYS),
                # The pool takes some snapshots by itself, and estimates the ends of locks.
                "snapshots": [snapshot | {"locked_until": "locked_until" in snapshot}
                              for snapshot in read_list("snapshots", "exclusive_bytes")
                              if "schedule" not in snapshot and "replication" not in snapshot],
                "deleted": read_list("deleted-volumes", *SPACE_KEYS, "retained_until"),
                "pairs": read_list("pairs", "volume_count"),
                "hosts": read_list("hosts"),
                "remotes": read_list("remotes"),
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
    scenarios = generate_scenarios(random.Random(0)) + generate_protection_scenarios(
        random.Random(0), {"moved": "1", "purged": "2"}) + generate_replication_scenarios({})
    scenarios += generate_inventory_scenarios()
    requests = [request for scenario in scenarios for request in scenario]
    for method, path in OPERATIONS:
        if path in ROUTES_WITHOUT_KEY:
            assert "IdempotencyKey" not in str(DESCRIPTION["paths"][path])
            continue
        pattern = re.sub(r"\{\w+\}", "[^/]+", path)
        assert method == "GET" or any(
            request.method == method and re.fullmatch(pattern, request.path)
            for request in requests), f"{method} {path}"


@pytest.mark.parametrize("seed, kind", [(1, "basic"), (2, "basic"), (3, "protection"),
                                        (4, "replication"), (5, "inventory")])
def test_every_request_has_one_outcome(unstarted_cluster, second_cluster, seed, kind):
    cluster = unstarted_cluster.start("--pairs", 2, pool_size="128M")
    uuids = {}
    for name in ("db", "log", "moved", "purged"):
        uuids[name] = cluster.run_json("volume", "show", cluster.create_volume(name, "1M"))["uuid"]
    ApiClient(cluster).send_request("POST", "/v1/hosts", {"name": "db1"})
    generator = random.Random(seed)
    if kind == "replication":
        credential = start_incoming_replication(cluster, second_cluster)
    generate = {"basic": lambda: generate_scenarios(generator),
                "inventory": generate_inventory_scenarios,
                "protection": lambda: generate_protection_scenarios(generator, uuids),
                "replication": lambda: generate_replication_scenarios(credential)}[kind]
    with (reserve_ports() as port, EtcdProxy(get_address(cluster, "etcd")) as proxy,
          ThreadPoolExecutor() as executor):
        start_second_manager(cluster, port)
        restart_manager_with_proxy(cluster, proxy)
        driver = RequestDriver(cluster, proxy, executor, generator)
        try:
            for _ in range(ROUND_COUNT):
                scenarios = generate()
                for scenario in generator.sample(scenarios, len(scenarios)):
                    driver.run_scenario(scenario)
        finally:
            proxy.release_transaction(should_forward=False)
            cluster.run_dev("kill", "manager")
            proxy.shutdown()
    statuses = [request.responses[0][0] for request in driver.finished_requests]
    assert statuses.count(200) > 0.75 * len(statuses)
