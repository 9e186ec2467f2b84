"""A daemon refuses to run on a library that computes wrong results."""

import os
import subprocess

import pytest

# Each replaces one function of a shared library by one that leaves its output unchanged.
BROKEN_FUNCTIONS = {"erasure code": "ec_encode_data", "CRC32C": "crc32_iscsi",
                    "AES-256-XTS": "gcry_cipher_decrypt"}


@pytest.mark.parametrize("subject", BROKEN_FUNCTIONS)
def test_wrong_result_stops_the_start(unstarted_cluster, tmp_path, subject):
    cluster = unstarted_cluster.start(pool_size="32M", journal_size="8M")
    cluster.stop()
    library = tmp_path / "broken.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, "-x", "c", "-"], check=True,
                   input=f"int {BROKEN_FUNCTIONS[subject]}() {{ return 0; }}", text=True)
    sanitizer_options = os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"
    broken = cluster.with_prefix(
        ["env", f"LD_PRELOAD={library}", f"ASAN_OPTIONS={sanitizer_options}"])
    for arguments in (["controller", "pair0-a"], ["check"]):
        message = broken.run(*arguments, expected_status=1).stderr
        assert "self-test failed" in message and f"{subject} gives a wrong result" in message
