"""`pairstore apply` makes the cluster match a file."""

import pytest

from cluster.test_inventory import get_mappings, list_names, run_lines
from harness.cluster import REPOSITORY_ROOT
from harness.gateway import Gateway
from harness.hosts import get_host_view, register_host
from harness.journal_loss import stop_controllers
from harness.tokens import create_operator

EXAMPLE = (REPOSITORY_ROOT / "examples" / "manifest.toml").read_text()
ALL_KINDS = ("--prune", "labels", "mappings", "schedules", "groups", "volumes", "hosts")


def apply_text(view, text, *options, expected_status=0):
    path = view.directory.parent / "manifest.toml"
    path.write_text(text, newline="")
    return view.run("apply", "-f", path, *options, expected_status=expected_status)


def edit_example(*replacements):
    text = EXAMPLE
    for old, new in replacements:
        assert old in text
        text = text.replace(old, new, 1)
    return text


def test_operator_applies_the_example_once(cluster):
    operator = create_operator(cluster, "operator")
    plan = apply_text(operator, EXAMPLE, "--dry-run").stdout
    assert "create volume data of 64M" in plan
    assert list_names(cluster, "volume") == list_names(cluster, "host") == []
    assert apply_text(operator, "\ufeff" + EXAMPLE.replace("\n", "\r\n")).stdout == plan
    assert apply_text(operator, EXAMPLE, *ALL_KINDS).stdout == ""

    data, log = (cluster.run_json("volume", "show", name) for name in ("data", "log"))
    assert (data["size_bytes"], data["limits"]["iops"]) == (64 << 20, 20000)
    assert log["limits"]["weight"] == 400
    assert data["labels"] == {"application": "pharmacy", "tier": "gold"}
    assert (data["pool"], data["group"], data["schedules"]) == (log["pool"], "records", ["hourly"])
    assert get_mappings(cluster, "data") == {"db1": False, "db2": False, "reports": True}
    assert cluster.run_json("host", "list")["hosts"][0]["iqns"] == ["iqn.2026-01.example:db1"]
    assert cluster.run_json("schedule", "list")["schedules"][0]["lock_seconds"] == 2 * 86400


def test_changes_converge_and_only_prune_removes(cluster):
    apply_text(cluster, EXAMPLE)
    cluster.create_volume("extra", "1M")
    register_host(cluster, "stranger", "data")
    run_lines(cluster, "volume unmap log db2", "volume label data owner=alice",
              "schedule create other --volume extra --every 1000h --keep 1")
    text = edit_example(('"64M"', '"128M"'), ("iops = 20000", "iops = 0"), ("gold", "silver"),
                        ("keep = 48", "keep = 24"), ("read_only = true", "read_only = false"),
                        ('["data", "log"]', '["data", "log", "index"]'),
                        ('name = "reports"', 'name = "reports"\nnqn = "nqn.2014-08.example:r"'))
    text += '[[volumes]]\nname = "index"\nsize = "1M"\nreserved = true\n'
    assert "--prune volumes" in apply_text(cluster, text).stderr
    assert apply_text(cluster, text).stdout == ""
    data = cluster.run_json("volume", "show", "data")
    assert (data["size_bytes"], data["limits"]["iops"]) == (128 << 20, 0)
    assert data["labels"] == {"application": "pharmacy", "owner": "alice", "tier": "silver"}
    assert get_mappings(cluster, "data") == dict.fromkeys(
        ("db1", "db2", "reports", "stranger"), False)
    assert get_mappings(cluster, "log") == {"db1": False, "db2": False}
    assert cluster.run_json("group", "list")["groups"][0]["volumes"] == ["data", "index", "log"]
    assert [entry["keep"] for entry in cluster.run_json("schedule", "list")["schedules"]] == [24, 1]

    result = apply_text(cluster, text, "--prune", "mappings")
    assert result.stdout == "unmap data from host stranger\n"
    apply_text(cluster, text, *ALL_KINDS)
    assert apply_text(cluster, text, *ALL_KINDS).stdout == ""
    assert list_names(cluster, "volume") == ["data", "index", "log"]
    assert list_names(cluster, "volume", "--deleted") == ["extra"]
    assert list_names(cluster, "host") == ["db1", "db2", "reports"]
    assert list_names(cluster, "schedule") == ["hourly"]
    assert "owner" not in cluster.run_json("volume", "show", "data")["labels"]


def test_host_that_leaves_its_group_keeps_the_mapping_that_the_file_gives_it(cluster):
    apply_text(cluster, EXAMPLE)
    text = edit_example(('group = "pharmacy"', 'group = ""'),
                        ('{ host = "reports",', '{ host = "db1" }, { host = "reports",'))
    apply_text(cluster, text, *ALL_KINDS)
    assert get_mappings(cluster, "data") == {"db1": False, "db2": False, "reports": True}
    assert get_mappings(cluster, "log") == {"db2": False}
    assert apply_text(cluster, text, *ALL_KINDS).stdout == ""


@pytest.mark.parametrize("options", [(), ALL_KINDS], ids=["default", "prune"])
@pytest.mark.parametrize("group, mapping", [("east", 'host_group = "east"'), ("", 'host = "db1"'),
                                            ("pharmacy", 'host = "db1"')])
def test_host_that_keeps_a_volume_is_not_fenced(cluster, options, group, mapping):
    template = """
        hosts = [{ name = "db1", group = "%s" }, { name = "db2", group = "pharmacy" }]
        volumes = [{ name = "data", size = "1M", mappings = [{ %s }] },
                   { name = "log", size = "1M", mappings = [{ host_group = "pharmacy" }] }]
    """
    apply_text(cluster, template % ("pharmacy", 'host_group = "pharmacy"'))
    host = get_host_view(cluster, "db1")
    cluster.run("host", "export", "db1", "--output", host.host_file)
    with Gateway(host, ["data"]) as gateway:
        handle = gateway.connect("data")
        handle.pwrite(bytes(512), 0)
        apply_text(cluster, template % (group, mapping), *options)
        handle.pwrite(bytes(512), 0)
    assert set(get_mappings(cluster, "data")) == ({"db1"} if options else {"db1", "db2"})
    assert ("db1" in get_mappings(cluster, "log")) == (group == "pharmacy")
    assert apply_text(cluster, template % (group, mapping), *options).stdout == ""


def test_refused_schedule_leaves_the_former_one(cluster):
    apply_text(cluster, EXAMPLE)
    result = apply_text(cluster, edit_example(('every = "1h"', 'every = "1s"')), expected_status=1)
    assert "would keep more than" in result.stderr and result.stdout == ""
    result = apply_text(cluster, edit_example(('lock = "2d"', 'lock = "200d"')), expected_status=1)
    assert "max_lock" in result.stderr and "the former one was restored" in result.stderr
    assert apply_text(cluster, EXAMPLE).stdout == ""


def test_empty_file_prunes_no_volume_or_host(cluster):
    apply_text(cluster, EXAMPLE)
    for kind in ("volumes", "hosts"):
        result = apply_text(cluster, "", "--prune", kind, expected_status=1)
        assert f"has no {kind}" in result.stderr


def test_invalid_file_changes_nothing(cluster):
    cluster.create_volume("log", "32M")
    cluster.create_volume("far", "1M", "pair0-b")
    valid = ('"16M"', '"32M"')
    for replacements, expected_text in [
        ((), "cannot shrink"),
        ((valid, ("iops", "ipos")), "line 20: unknown key 'ipos'"),
        ((valid, ('"64M"', "1000")), "line 19: size"),
        ((valid, ('"db2"', '"db1"')), "twice"),
        ((valid, ('"db2"', '"a/b"')), "invalid"),
        ((valid, ('host = "reports"', 'host = "report"')), "'report', which does not exist"),
        ((valid, ('host = "reports"', 'host = "db1"')), "both to the host"),
        ((valid, ('host_group = "pharmacy"', 'host_group = "farmacy"')), "has no host"),
        ((valid, ('host = "reports"', 'read = 1')), "unknown key"),
        ((valid, ('"log"]', '"log", "far"]')), "must share a pool"),
        ((valid, ('group = "records"', 'group = "record"')), "'record', which does not exist"),
        ((valid, ("keep = 48", "keep = 48\nvolumes = ['log']")), "either group or volumes"),
        ((valid, ("read_only = true", "read_only = 'no'")), "neither true nor false"),
        ((valid, ('"east"', '"a b"')), "label 'site'"),
        ((valid, ("weight = 400", "weight = 20000")), "not between 1 and 10000"),
        ((valid, ("iops = 20000", 'controller = "pair9-a"'), (', "log"]', "]")), "pair9-a"),
        ((valid, ('"db2"', '"remote.db2"')), "reserved"),
        ((valid, ("[[groups]]", "[[groups]")), "invalid TOML"),
    ]:
        error = apply_text(cluster, edit_example(*replacements), expected_status=1).stderr
        assert "nothing was changed" in error and expected_text in error
    assert (list_names(cluster, "volume"), list_names(cluster, "host")) == (["far", "log"], [])
    assert "check the path" in cluster.run("apply", "-f", "absent", expected_status=1).stderr


@pytest.mark.parametrize("options", [(), ALL_KINDS], ids=["default", "prune"])
def test_silent_pool_stops_it_before_any_change(unstarted_cluster, options):
    cluster = unstarted_cluster.start("--pairs", 2, pool_size="128M")
    cluster.create_volume("data", "1M", "pair1-a")
    stop_controllers(cluster, "pair1")
    error = apply_text(cluster, EXAMPLE, "--timeout", "1s", *options, expected_status=1).stderr
    assert "nothing was changed" in error and "pair1" in error


def test_repetition_continues_after_a_refused_change(cluster):
    text = edit_example(('size = "16M"', 'size = "16G"\nreserved = true'))
    result = apply_text(cluster, text, expected_status=1)
    assert "cannot create volume log" in result.stderr and "create volume data" in result.stdout
    assert "create volume data" not in apply_text(cluster, EXAMPLE).stdout
    assert list_names(cluster, "schedule") == ["hourly"]


@pytest.mark.parametrize("options", [(), ALL_KINDS], ids=["default", "prune"])
@pytest.mark.parametrize("mapping", ['host_group = "reports"', 'host = "db1"'])
def test_joining_a_read_only_group_narrows_only_unlisted_mappings(cluster, options, mapping):
    hosts = 'hosts = [{ name = "db1", group = "%s" }, { name = "db2", group = "reports" }]\n'
    mappings = 'mappings = [{ host = "db1" }, { host_group = "reports", read_only = true }]'
    apply_text(cluster, hosts % "" + f"""
        volumes = [{{ name = "data", size = "1M", {mappings} }},
                   {{ name = "log", size = "1M", {mappings} }}]""")
    text = hosts % "reports" + f"""
        volumes = [{{ name = "data", size = "1M", mappings = [{{ {mapping} }}] }},
                   {{ name = "log", size = "1M" }}]"""
    host = get_host_view(cluster, "db1")
    cluster.run("host", "export", "db1", "--output", host.host_file)
    with Gateway(host, ["data"]) as gateway:
        handle = gateway.connect("data")
        handle.pwrite(bytes(512), 0)
        apply_text(cluster, text, *options)
        handle.pwrite(bytes(512), 0)
    assert get_mappings(cluster, "data")["db1"] is False
    assert get_mappings(cluster, "log") == ({} if options else {"db1": True, "db2": True})
    assert apply_text(cluster, text, *options).stdout == ""


def test_sets_of_deleted_volumes_are_replaced_only_with_prune(cluster):
    # The schedule may have left snapshots of only one volume, which binds its name to that pool.
    text = edit_example(('size = "64M"', 'size = "64M"\ncontroller = "pair0-a"'))
    apply_text(cluster, text)
    for name in ("data", "log"):
        cluster.run("volume", "delete", name)
    for options in ((), ("--dry-run",), ("--prune", "groups")):
        result = apply_text(cluster, text, *options, expected_status=1)
        assert "has only deleted volumes" in result.stderr and result.stdout == ""
    apply_text(cluster, text, "--prune", "groups", "schedules")
    data = cluster.run_json("volume", "show", "data")
    assert (data["group"], data["schedules"]) == ("records", ["hourly"])
    assert apply_text(cluster, text).stdout == ""
