import subprocess

import pytest

from harness.cluster import BUILD_DIRECTORY


@pytest.fixture
def run_pairstore(tmp_path, monkeypatch):
    monkeypatch.delenv("PAIRSTORE_CONFIG", raising=False)
    monkeypatch.chdir(tmp_path)
    return lambda arguments: subprocess.run(
        [BUILD_DIRECTORY / "pairstore", *arguments.split()], capture_output=True, text=True
    )


@pytest.mark.parametrize(
    "arguments, expected_text",
    [("--version", "pairstore 0.3.0"), ("--help", "giveback"),
     ("dev up --help", "--journal-size")],
)
def test_help_and_version_exit_with_0(run_pairstore, arguments, expected_text):
    result = run_pairstore(arguments)
    assert result.returncode == 0
    assert expected_text in result.stdout


@pytest.mark.parametrize(
    "arguments, expected_text",
    [
        ("", "subcommand"),
        ("stauts", "'stauts'"),
        ("status", "PAIRSTORE_CONFIG"),
        ("status --jsn", "'--jsn'"),
        ("status --timeout 0s", "positive"),
        ("volume", "pairstore volume --help"),
        ("volume create db", "--size"),
        ("volume create db --size 12Q", "'12Q'"),
        ("takeover", "CONTROLLER"),
        ("dev kill cluster", "NODE"),
        ("dev up cluster --pairs 0", "'0'"),
        ("dev up cluster --pairs 1.5", "'1.5'"),
        ("dev up cluster --base-port 70000", "'70000'"),
        ("dev up cluster --set giveback.automatic", "KEY=VALUE"),
        ("dev up cluster --set giveback.auto=true", "'giveback.auto'"),
        ("dev up cluster --set detection.peer_timeout=5", "'5'"),
    ],
)
def test_wrong_usage_exits_with_2(run_pairstore, tmp_path, arguments, expected_text):
    result = run_pairstore(arguments)
    assert (result.returncode, result.stdout) == (2, "")
    assert expected_text in result.stderr
    assert not list(tmp_path.iterdir())
