"""Latency and throughput, each beside its reference where there is one."""

import json
import subprocess
from pathlib import Path

from harness.cluster import BUILD_DIRECTORY, CONTROLLERS, JsonObject
from harness.waiting import wait_until
from testbed import Figures, Scenario, Testbed

# 30,000 writes/s of 8 KiB per controller, and as many reads.
PEAK_LOAD = {"rate": 120_000, "read_fraction": 0.5, "block_size": "8K", "hosts": 64,
             "volumes_per_pool": 4, "skewed": True, "burst_factor": 2}
DATABASE_LOAD = {"rate": 10_000, "read_fraction": 0.5, "block_size": "8K", "skewed": True}
IMAGING_LOAD = {"block_size": "1M", "sequential": True, "hosts": 4, "queue_depth": 8}
FIO_RANDOM_WRITES = ["--ioengine=nbd", "--rw=randwrite", "--bs=4k", "--iodepth=32",
                     "--norandommap", "--randrepeat=0"]


def run_json_command(*command: object) -> JsonObject:
    output = subprocess.check_output([str(word) for word in command], text=True)
    return dict(json.loads(output[output.index("{"):]))  # fio's nbd engine prints a line first.


def run_fio_writes(testbed: Testbed, *options: str) -> JsonObject:
    report = run_json_command(
        "fio", "--output-format=json", "--time_based", f"--runtime={testbed.duration_seconds}",
        f"--size={testbed.volume_size}", "--refill_buffers", "--group_reporting", *options)
    return dict(report["jobs"][0]["write"])


def measure_saturation(testbed: Testbed) -> Figures:
    report = testbed.measure_load(hosts=16, queue_depth=32)
    return {
        "4 KiB writes/s": report["write"]["per_second"],
        "write p99 (us)": report["write"]["p99_us"],
        "server CPU (s per million writes)":
            report["server_cores"] / report["write"]["per_second"] * 1e6,
        "server CPU (cores)": report["server_cores"],
        "generator CPU (cores)": report["generator_cores"],
    }


def measure_depth_one(testbed: Testbed) -> Figures:
    roofline = run_json_command(BUILD_DIRECTORY / "mirror_roofline", "polling", 1,
                                testbed.duration_seconds)
    report = testbed.measure_load(hosts=1, queue_depth=1)
    return {
        "write p50 (us)": report["write"]["p50_us"],
        "write p99 (us)": report["write"]["p99_us"],
        "mirror_roofline p50 (us)": roofline["p50_us"],
        "p50 / mirror_roofline": report["write"]["p50_us"] / roofline["p50_us"],
        "server CPU (cores)": report["server_cores"],
    }


def measure_peak(testbed: Testbed) -> Figures:
    report = testbed.measure_load(**PEAK_LOAD)
    return {
        "8 KiB writes/s": report["write"]["per_second"],
        "write p50 (us)": report["write"]["p50_us"],
        "write p99 (us)": report["write"]["p99_us"],
        "read p99 (us)": report["read"]["p99_us"],
        "server CPU (cores)": report["server_cores"],
    }


def make_survivor_scenario(scenario: Scenario) -> Scenario:
    def measure_survivor(testbed: Testbed) -> Figures:
        testbed.cluster.run_dev("kill", "pair0-a")
        testbed.running_nodes.remove("pair0-a")
        testbed.cluster.wait_for_pools(state="online", current_owner="pair0-b")
        return scenario(testbed)

    return measure_survivor


def measure_nbdkit_rate(testbed: Testbed, socket_path: Path) -> float:
    server = subprocess.Popen(
        ["nbdkit", "--exit-with-parent", "--unix", socket_path, "memory", testbed.volume_size])
    testbed.cleanup.enter_context(server)
    testbed.cleanup.callback(server.terminate)
    wait_until(socket_path.exists, "nbdkit listens")
    job = ["--name=nbdkit", "--numjobs=4", f"--uri=nbd+unix:///?socket={socket_path}"]
    return float(run_fio_writes(testbed, *FIO_RANDOM_WRITES, *job)["iops"])


def measure_nbd(testbed: Testbed) -> Figures:
    from harness.gateway import Gateway  # Only this scenario needs python3-libnbd.

    volumes = [testbed.cluster.create_volume(f"on-{controller}", testbed.volume_size, controller)
               for controller in CONTROLLERS]
    with Gateway(testbed.cluster, volumes) as gateway:
        nbdkit_rate = measure_nbdkit_rate(testbed, gateway.socket_path.with_name("nbdkit.sock"))
        jobs = [option for volume in volumes for option in
                (f"--name={volume}", "--numjobs=2", f"--uri={gateway.get_uri(volume)}")]
        rate = run_fio_writes(testbed, *FIO_RANDOM_WRITES, *jobs)["iops"]
    for volume in volumes:
        testbed.cluster.run("volume", "delete", volume)
    return {"4 KiB writes/s": rate, "nbdkit memory writes/s": nbdkit_rate,
            "pairstore / nbdkit": rate / nbdkit_rate}


def measure_database_beside_imaging(testbed: Testbed) -> Figures:
    alone = testbed.measure_load(**DATABASE_LOAD)
    imaging = testbed.start_load(**IMAGING_LOAD)
    beside = testbed.measure_load(**DATABASE_LOAD)
    figures = {"imaging (MiB/s)": imaging.stop()["write"]["mib_per_second"]}
    for operation in ("write", "read"):
        figures[f"{operation} p99 alone (us)"] = alone[operation]["p99_us"]
        figures[f"{operation} p99 beside imaging (us)"] = beside[operation]["p99_us"]
    return figures


def measure_sequential(testbed: Testbed) -> Figures:
    disk = run_fio_writes(
        testbed, "--name=disk", f"--directory={testbed.cluster.directory}", "--unlink=1",
        "--ioengine=io_uring", "--direct=1", "--rw=write", "--bs=1M", "--iodepth=32")
    report = testbed.measure_load(**IMAGING_LOAD)
    return {"writes (MiB/s)": report["write"]["mib_per_second"],
            "disk without redundancy (MiB/s)": disk["bw_bytes"] / 2**20,
            "server CPU (cores)": report["server_cores"]}


SPEED_SCENARIOS: dict[str, Scenario] = {
    "saturation": measure_saturation,
    "depth-1": measure_depth_one,
    "nbd": measure_nbd,
    "peak": measure_peak,
    "survivor-peak": make_survivor_scenario(measure_peak),
    "survivor-saturation": make_survivor_scenario(measure_saturation),
    "database-beside-imaging": measure_database_beside_imaging,
    "sequential": measure_sequential,
}
