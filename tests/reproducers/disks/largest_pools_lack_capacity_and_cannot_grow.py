# Known issue: shows in every run.
"""A pool of 1P on three shelves has 542T, and the remedy that `status` names is refused.

Trigger: `dev up --pool-size 1P`. With --control the size is 200T.
Effect: the file is accepted, but hosts get 53% of the capacity and the pool lacks its parity
reserve, as one of 500T does. `status` asks for `disk grow`, which is refused.
Cause: src/store/stripes/geometry.h limits a disk to 16,384 extents of at most 11.6 GiB, which
src/config/validation.cc does not consider.
"""

from harness.cluster import POOL, STALL_TOLERANT_SETTINGS, get_output
from harness.reproducer import IS_CONTROL, Verdict, make_cluster, make_directory, run_script

SIZE_TIB = 200 if IS_CONTROL else 1024


def run_case() -> Verdict:
    # Unlike tmpfs, ext4 holds no sparse file of this size.
    with make_directory("/dev/shm") as directory, make_cluster(directory) as cluster:
        options = [f"--set={key}={value}" for key, value in STALL_TOLERANT_SETTINGS.items()]
        result = cluster.run_dev("up", "--pool-size", f"{SIZE_TIB}T", "--journal-size", "16M",
                                 *options, expected_status=None)
        if result.returncode != 0:
            assert "capacity" in result.stderr, get_output(result)
            return False, f"the size is refused: {get_output(result)}"
        result = cluster.run("disk", "grow", POOL, expected_status=None)
        pool = cluster.get_pool()
        capacity_tib = pool["capacity_bytes"] / 2**40
        return (capacity_tib < SIZE_TIB or pool["lacks_parity_reserve"],
                f"a pool of {SIZE_TIB}T has {capacity_tib:.0f}T, and lacks_parity_reserve is "
                f"{pool['lacks_parity_reserve']}; `disk grow`: {get_output(result)}")


if __name__ == "__main__":
    run_script(run_case)
