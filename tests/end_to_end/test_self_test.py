"""A daemon refuses to run on a library that computes wrong results."""

import os
import random
import subprocess

import pytest

from harness.cluster import SHELVES
from harness.disk_files import fill_volume, has_contents

# Each replaces one function of a shared library by one that leaves its output unchanged.
BROKEN_FUNCTIONS = {"erasure code": "ec_encode_data", "CRC32C": "crc32_iscsi",
                    "AES-256-XTS": "gcry_cipher_decrypt"}
# Has 8 table bytes per coefficient instead of 32, as ISA-L 2.31 does on a CPU with GFNI.
COMPACT_TABLES_SOURCE = """
typedef unsigned char byte;
void ec_encode_data_base(int length, int k, int rows, byte* tables, byte** data, byte** output);

void ec_init_tables(int k, int rows, byte* matrix, byte* tables) {
  for (int index = 0; index < k * rows; ++index) tables[8 * index] = matrix[index];
}

void ec_encode_data(int length, int k, int rows, byte* tables, byte** data, byte** output) {
  byte wide_tables[32 * k * rows];
  for (int index = 0; index < k * rows; ++index) wide_tables[32 * index + 1] = tables[8 * index];
  ec_encode_data_base(length, k, rows, wide_tables, data, output);
}
"""


def preload_library(cluster, directory, source):
    """Return a view of cluster whose processes use the functions in the C source."""
    library = directory / "preloaded.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, "-x", "c", "-"], check=True,
                   input=source, text=True)
    sanitizer_options = os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"
    return cluster.with_prefix(
        ["env", f"LD_PRELOAD={library}", f"ASAN_OPTIONS={sanitizer_options}"])


@pytest.mark.parametrize("subject", BROKEN_FUNCTIONS)
def test_wrong_result_stops_the_start(unstarted_cluster, tmp_path, subject):
    cluster = unstarted_cluster.start(pool_size="32M", journal_size="8M")
    cluster.stop()
    source = f"int {BROKEN_FUNCTIONS[subject]}() {{ return 0; }}"
    broken = preload_library(cluster, tmp_path, source)
    for arguments in (["controller", "pair0-a"], ["check"]):
        message = broken.run(*arguments, expected_status=1).stderr
        assert "self-test failed" in message and f"{subject} gives a wrong result" in message


def test_decoding_does_not_depend_on_the_table_layout(unstarted_cluster, tmp_path):
    contents = random.Random(1).randbytes(4 * 2**20)
    cluster = preload_library(unstarted_cluster, tmp_path, COMPACT_TABLES_SOURCE)
    cluster.start(pool_size="32M", journal_size="8M")
    fill_volume(cluster, cluster.create_volume("db", size="4M"), contents)
    cluster.run_dev("kill", SHELVES[0])
    assert has_contents(cluster, "db", contents)
