"""No write of a fenced process is applied again, and an undeleted volume keeps its fences.

Trigger: a library process is fenced by another one of its machine, with AttachMode::kForced. That
one writes NEW and exits. The volume is deleted and undeleted, and a third process opens it. The
fenced process opens the volume again, without force, and repeats its write.
Effect: the fenced process replaces the data, beside the running writer.
Cause: the fences of single processes do not return with an undeleted volume. ClusterClient used to
keep its client of the former volume ID, and now replaces it if check_move_fences() gets kNotFound.
--control leaves the deletion and undeletion out.
"""

from harness.library_shell import LibraryShell
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.create_volume("records", "1M")
    fenced = LibraryShell(stack, directory, cluster)
    fenced.require_success("open records default")
    fenced.require_success("write records INITIAL 0 4096")
    successor = LibraryShell(stack, directory, cluster)
    successor.require_success("open records forced")
    successor.require_success("write records NEW 0 4096")
    successor.require_success("destroy")
    assert "fenced" in fenced.run_command("write records STALE 0 4096")
    if not IS_CONTROL:
        cluster.run("volume", "delete", "records")
        cluster.run("volume", "undelete", "records")
    writer = LibraryShell(stack, directory, cluster)
    writer.require_success("open records default")
    fenced.run_command("open records default")
    fenced.run_command("write records STALE 0 4096")
    content = writer.require_success("read records - 0 4096").removeprefix("ok ")
    return content != "NEW", f"the block holds {content}"


run_scenario(run_case)
