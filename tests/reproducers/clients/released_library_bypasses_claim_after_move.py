"""Two machines never both write an unshared volume.

Two machines with different addresses use one host file and the library of release 0.1.0, which
`scripts/build_release.sh 0.1.0` builds. The holder is cut off while the volume moves. The second
machine attaches, writes N and exits, and the holder then follows the move and writes O.
--control leaves the move out.
"""

import subprocess
import time

from client_support import (IS_CONTROL, make_group_prefix, register_host, run_scenario,
                            start_cluster)
from harness.releases import FIRST_RELEASE, build_release
from writer_support import (ISOLATED_GROUP_ID, SOURCE, LibraryProcess, make_isolatable_view,
                            read_first_byte)

SECOND_GROUP_ID = ISOLATED_GROUP_ID + 1


def run_nft(text):
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def run_case(stack, directory):
    release = build_release(FIRST_RELEASE).parent
    subprocess.run(["g++", "-std=c++23", f"-I{release}/include", "-xc++", "-", f"-L{release}/build",
                    "-lpairstore", f"-Wl,-rpath,{release}/build", "-o", directory / "program"],
                   input=SOURCE, text=True, check=True)
    run_nft("add table ip machines\n"
            "add chain ip machines source { type nat hook postrouting priority 100; }\n"
            f"add rule ip machines source meta skgid {SECOND_GROUP_ID} snat to 127.0.1.20\n"
            "add chain ip machines faults { type filter hook output priority 0; }\n")
    cluster = start_cluster(stack, directory)
    cluster.create_volume("records")
    db1 = register_host(cluster, "db1", "records")
    holder = LibraryProcess(stack, directory, make_isolatable_view(db1))
    holder.open_and_write("records", "1")
    second = LibraryProcess(stack, directory, db1.with_prefix(make_group_prefix(SECOND_GROUP_ID)))
    run_nft(f"add rule ip machines faults meta skgid {ISOLATED_GROUP_ID} drop")
    if not IS_CONTROL:
        cluster.run("volume", "move", "records", "--to", "pair0-b")
    reply = second.execute_command("open", "records")
    if reply != "ok" or (reply := second.execute_command("write", "N")) != "ok":
        return False, f"the second machine is refused: {reply}"
    second.close()
    run_nft("flush chain ip machines faults")
    time.sleep(1)
    reply = holder.execute_command("write", "O")
    value = read_first_byte(stack, directory, cluster, "records")
    return value != "N", f"the former holder's write got {reply!r}, and the block holds {value!r}"


build_release(FIRST_RELEASE)  # May install packages, which the private network cannot.
run_scenario(run_case)
