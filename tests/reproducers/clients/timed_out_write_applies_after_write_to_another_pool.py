"""A write that failed with kTimeout never applies after a later write on that Cluster.

One Cluster writes two volumes in different pools. The host's packets to the first pool's owner are
dropped for about a second, so a write to the first volume fails with kTimeout. A later write to the
second volume is acknowledged, and another machine still reads the old data from the first. Then the
timed-out write is applied.
--control puts both volumes in one pool.
"""

import subprocess
import time

from faults.isolated_pair import HOST, OTHER_HOST, OWNER, PARTNER, start_isolated_pair
from harness.cluster import BINARY
from harness.gateway import Gateway
from harness.reproducer import IS_CONTROL, run_script

# For each input line "VOLUME VALUE", it writes one block and prints the error code.
WRITER_SOURCE = """
#include <pairstore/client.h>

#include <iostream>
#include <map>
#include <vector>
int main(int, char** arguments) {
  auto cluster =
      pairstore::open_cluster(arguments[1], {.request_timeout = std::chrono::milliseconds(500)})
          .value();
  std::map<std::string, std::unique_ptr<pairstore::Volume>> volumes;
  for (std::string name : {"first", "second"}) volumes[name] = cluster->open_volume(name).value();
  std::string name;
  for (char value; std::cin >> name >> value;) {
    const auto status = volumes[name]->write(0, std::vector(4096, std::byte(value)));
    std::cout << (status ? 0 : int(status.error().code)) << std::endl;
  }
}
"""
OK, TIMEOUT = 0, 11


def check_write_order():
    with start_isolated_pair() as pair:
        program = pair.cluster.directory / "writer"
        subprocess.run(
            [
                "g++",
                "-std=c++23",
                "-Iinclude",
                "-xc++",
                "-",
                f"-L{BINARY.parent}",
                "-lpairstore",
                f"-Wl,-rpath,{BINARY.parent}",
                "-o",
                program,
            ],
            input=WRITER_SOURCE,
            text=True,
            check=True,
        )
        pair.cluster.create_volume("first", controller=OWNER)
        pair.cluster.create_volume("second", controller=OWNER if IS_CONTROL else PARTNER)
        command = [*pair.network.machines[HOST].command_prefix, program, pair.cluster.config_path]
        with (
            Gateway(pair.get_view(OTHER_HOST), ["first"], "--read-only") as gateway,
            subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1
            ) as writer,
        ):

            def write_block(volume, value):
                print(volume, value, file=writer.stdin)
                return int(writer.stdout.readline())

            reader = gateway.connect("first")
            assert write_block("first", "0") == write_block("second", "0") == OK
            pair.network.drop_packets([HOST], [OWNER])
            assert write_block("first", "1") == TIMEOUT
            if IS_CONTROL:
                pair.network.heal()
            assert any(write_block("second", "2") == OK for _ in range(10))
            earlier_value = bytes(reader.pread(512, 0)[:1])
            pair.network.heal()
            time.sleep(3)
            later_value = bytes(reader.pread(512, 0)[:1])
    return (
        earlier_value != later_value,
        (
            f"the first volume held {earlier_value} after the later write was acknowledged, and"
            f" then {later_value}"
        ),
    )


run_script(check_write_order)
