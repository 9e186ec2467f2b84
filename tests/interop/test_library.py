"""libpairstore, through the program in examples/ and library_test.cc."""

import subprocess

from harness.cluster import BUILD_DIRECTORY, COMMAND_TIMEOUT_SECONDS, Cluster
from harness.hosts import register_host
from interop.tools import VOLUME, run_tool


def start_example(cluster: Cluster, volume: str) -> "subprocess.Popen[str]":
    command = [BUILD_DIRECTORY / "append_records", cluster.config_path]
    pipe = subprocess.PIPE
    return subprocess.Popen([*command, volume], stdin=pipe, stdout=pipe, stderr=pipe, text=True)


def get_example_error(cluster: Cluster, volume: str) -> str:
    with start_example(cluster, volume) as process:
        error_output = process.communicate("first\nsecond\n", COMMAND_TIMEOUT_SECONDS)[1]
    assert process.returncode == 1
    return error_output


def test_example_writes_through_a_takeover(cluster: Cluster) -> None:
    with start_example(cluster, cluster.create_volume(VOLUME)) as process:
        assert process.stdin and process.stdout
        print(*range(2000), sep="\n", file=process.stdin, flush=True)
        assert process.stdout.readline() == "stored record 0\n"
        cluster.run_dev("kill", "pair0-a")
        output, error_output = process.communicate("last\n", COMMAND_TIMEOUT_SECONDS)
    assert (process.returncode, error_output) == (0, "")
    assert output.endswith("2001 of 2001 records are intact\n")


def test_example_reports_errors(cluster: Cluster) -> None:
    cluster.create_volume(VOLUME, "512")
    assert "outside a volume of 512 bytes" in get_example_error(cluster, VOLUME)
    assert "volume 'missing' does not exist" in get_example_error(cluster, "missing")
    secret_path = cluster.directory / "secret"
    secret_path.write_text(secret_path.read_text().strip()[::-1])
    assert "permission denied" in get_example_error(cluster, VOLUME)


def test_library_api(cluster: Cluster) -> None:
    cluster.create_volume(VOLUME)
    cluster.create_volume("claimed")
    for host in ("db1", "db2"):
        register_host(cluster, host, "claimed")
    environment = f"PAIRSTORE_CONFIG={cluster.config_path}"
    assert "PASSED" in run_tool("env", environment, BUILD_DIRECTORY / "library_test")
