#!/usr/bin/python3
import sys, os, time, json, struct, contextlib, datetime, signal, mmap, subprocess
from pathlib import Path
sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))
SW = f"/dev/shm/writes-switches-{os.getpid()}"
open(SW, "wb").write(bytes(1 << 20)); os.environ["PROBE_SWITCHES"] = SW
switches = mmap.mmap(os.open(SW, os.O_RDWR), 1 << 20)
import atexit; atexit.register(os.unlink, SW)
def set_switches(values):
    switches[:4096] = b"".join(struct.pack("q", values.get(i, 0)) for i in range(512))
import deployed_scenarios as native, target_scenarios as target
from aged_pair import *
from testbed import *
from harness.redundancy import wait_for_redundancy
from pause_scenarios import give_back
NEW = Path(os.environ.get("NEW", "build/pairstore")).resolve()
RATE = int(os.environ.get("RATE", 264000)); PEAK = int(os.environ.get("PEAK", 80000))
def start(binary=NEW, settings={}, **deployment):
    return start_aged_pair(binary, Deployment(**deployment), PairOptions(NEW, int(os.environ.get("CAP", 1536)) << 20, "512M", Path("/dev/shm"), Path("/dev/shm"), settings))
@contextlib.contextmanager
def trial(pair, duration=3):
    with prepare_trial(pair.cluster) as cleanup:
        yield AgedTestbed(pair.cluster, duration, str(pair.volume_size_bytes), cleanup, pair=pair, kill_count=2, target_rate=RATE, peak_rate=PEAK)
def read_events(cluster, origin):
    events = []
    for node in ("pair0-a", "pair0-b"):
        for line in cluster.read_log(node).splitlines():
            with contextlib.suppress(Exception):
                e = json.loads(line)
                t = datetime.datetime.fromisoformat(e["time"]).timestamp() - origin
                phases = " ".join(f"{k[:3]}{v:.0f}" for k, v in e.items() if k.endswith("_ms"))
                if t > 0: events.append((t, e["component"].replace("pair0-", "") + " " + e["message"].replace("pair0-", "")[:95] + " " + phases))
    return sorted(events)
def run_kills(pair, phases=(0.03, 0.5), verbose=True, load_options=None, imaging=False):
    with trial(pair) as tb:
        if imaging:
            size = str(tb.pair.volume_size_bytes // 4 // MEBIBYTE * MEBIBYTE)
            volumes = [tb.create_trial_volume(f"{c}-imaging", size, c) for c in CONTROLLERS]
            streams = tb.start_load(*volumes, **native.IMAGING_LOAD)
        load = tb.start_load(**(load_options or target.make_target_load(pair, RATE)), duration="2h", interval="0.01s")
        origin = time.time() - load.get_elapsed_seconds(); marks = []
        for phase in phases:
            pid = pair.cluster.get_process_id("pair0-a")
            time.sleep(1 + (phase - load.get_elapsed_seconds()) % 1)
            marks.append((load.get_elapsed_seconds(), "KILL")); os.kill(pid, signal.SIGKILL)
            time.sleep(1.2)
            marks.append((load.get_elapsed_seconds(), "START")); pair.cluster.run_dev("start", "pair0-a")
            wait_for_redundancy(pair.cluster); time.sleep(0.5)
            marks.append((load.get_elapsed_seconds(), "GIVEBACK")); give_back(pair.cluster)
            wait_for_redundancy(pair.cluster); time.sleep(0.7)
        report = load.stop(); tl = report["timeline"]
        ends = [t for t, _ in marks[1:]] + [len(tl) / 100]
        print("pauses:", " ".join(f"{n[0]}{max(i['longest_pause_ms'] for i in tl[int(t*100):int(e*100)]):.0f}" for (t, n), e in zip(marks, ends)), f"p50 {report['write']['p50_us']:.0f} p99 {report['write']['p99_us']:.0f}", f"streams {streams.stop()['write']['mib_per_second']:.0f}" if imaging else "")
        if not verbose: return
        rows = marks + [e for e in read_events(pair.cluster, origin) if any(w in e[1] for w in ("E resync.started", "speed", "took the", "lost the", "stopped serv", "slow", "could not", "local log"))]
        for index in range(0, len(tl), 5):
            part = tl[index:index + 5]; worst = max(i["longest_pause_ms"] for i in part)
            if worst > 70: rows.append((index / 100 + .05, f"| w{sum(i['write_count'] for i in part)} r{sum(i['read_count'] for i in part)} p{worst:.0f}"))
        for t, text in sorted(rows): print(f"{t:.3f} {text.replace('took the pool at epoch', 'took')}")
        for t, n in marks:
            if n == "KILL": print("kill:", " ".join(f"{i['write_count']}/{i['read_count']}/{i['longest_pause_ms']:.0f}" for i in tl[int(t*100)-1:int(t*100)+14]))
def snapshot(tb):
    slots = {v[0]: v[1:7] for v in struct.iter_unpack("8q", switches[4160:4160 + 64 * 16000]) if v[0]}
    threads = {}
    for node in tb.running_nodes:
        for task in Path(f"/proc/{tb.cluster.get_process_id(node)}/task").iterdir():
            with contextlib.suppress(OSError):
                if int(task.name) in slots:
                    run, wait = map(int, (task / "schedstat").read_text().split()[:2])
                    threads[int(task.name)] = (node.replace("pair0-", "").replace("shelf", "s") + "/" + (task / "comm").read_text().strip().replace("pair0-", ""), (run, wait) + slots[int(task.name)])
    return time.monotonic(), threads
def measure(tb, *volumes, detail=False, **options):
    load = tb.start_load(*volumes, **options); time.sleep(0.3)
    t0, before = snapshot(tb); cores = tb.measure_cores(load); t1, after = snapshot(tb)
    rows = []
    for tid, (name, values) in after.items():
        if tid not in before: continue
        d = [(a - b) / (t1 - t0) for a, b in zip(values, before[tid][1])]
        if d[2] > 3e7 and not name.startswith(("s1", "s2") if detail == 1 else "-"): rows.append(f"{name} {d[0]/1e7:.0f} q{d[1]/1e7:.0f} b{d[2]/1e7:.0f}:{d[3]/1e7:.0f}:{d[4]/1e7:.0f}:{d[5]/1e7:.0f} s{d[6]/1e3:.1f}/{d[7]/1e3:.0f}")
    if detail: print("|".join(sorted(rows)))
    return cores | load.stop()
def run_latency(pair, variants, survivor=True, rounds=2, load=None, detail=0, seconds=2):
    with trial(pair, seconds) as tb:
        if survivor: kill_home_owner(tb); time.sleep(0.5)
        for _ in range(rounds):
            for values in variants:
                set_switches({0: 10} | values); origin = time.time()
                r = measure(tb, detail=detail, **(load or native.make_peak_load(tb)))
                w, rd = r["write"], r["read"]
                print(values, f"w {w['p50_us']:.0f}/{w['p99_us']:.0f} r {rd['p50_us']:.0f}/{rd['p99_us']:.0f} send {r['send_delay']['p99_us']:.0f} cores {r['server_cores']:.1f}", *[e for _, e in read_events(pair.cluster, origin) if " P commit n" in e][2:3] * 0)
                if values.get(0) == 1: print(*[e[18:] for _, e in read_events(pair.cluster, origin) if "a-pool0 P commit n" in e][:14], sep="|")
    set_switches({})
def run_capacity(pair, variants):
    with trial(pair, 2) as tb:
        kill_home_owner(tb); time.sleep(0.5)
        for values in variants:
            set_switches(values); r = tb.measure_load(**target.CAPACITY_LOAD); print("cap", values, round(r["write"]["per_second"] + r["read"]["per_second"]))
    set_switches({})
def run_rate(pair, variants, rounds=1, detail=0):
    for _ in range(rounds):
      for name, options in (("w", dict(**target.VOLUME_LOAD, block_size=8192, read_fraction=0, threads=4)), ("s", target.STREAM_LOAD)):
        for values in variants:
            with trial(pair, 2) as tb:
                set_switches({0: 10} | values); origin = time.time()
                r = measure(tb, pair.volumes[0], detail=detail, **options)
                print(name, values, f"{r['write']['per_second']:.0f}/s {r['write']['mib_per_second']:.0f}MiB", " ".join(f"{n}:{100*max(c):.0f}" for n, c in sorted(r["thread_cores"].items()) if max(c) > .3), *[e for _, e in read_events(pair.cluster, origin) if "a a-pool0 P commit n" in e][1:2])
    set_switches({})
import collections, re
def read_perf(path):
    out = subprocess.run(f"perf script -i {path} -F comm,pid,time,ip,sym", shell=True, capture_output=True, text=True).stdout
    return [(m[1], int(m[2]), float(m[3]), ("k:" if m[4].startswith("ffff") else "") + re.sub(r"pairstore::|\(anonymous namespace\)::|std::|absl::\w+::|container_internal::", "", m[5])[:28])
            for line in out.splitlines() if (m := re.match(r"\s*(\S+)\s+(\d+)\s+([\d.]+):\s+(\w+) (.*)", line))]
def top(name, rows, n):
    c = collections.Counter(r[3] for r in rows); t = len(rows) or 1
    print("#", name, t, f"k{100*sum(v for k, v in c.items() if k.startswith('k:'))//t}:", ",".join(f"{k} {100*v/t:.0f}" for k, v in c.most_common(n)))
def start_perf(pids, seconds):
    return subprocess.Popen(f"perf record -q -k monotonic -e cpu-clock -F 4000 -o /tmp/writes-w.perf -p {','.join(map(str, pids))} -- sleep {seconds}", shell=True)
def profile(tb, selections, *volumes, **options):
    load = tb.start_load(*volumes, **options); time.sleep(0.7)
    pids = {n: tb.cluster.get_process_id(n) for n, _, _ in selections}
    start_perf(set(pids.values()), 1.5).wait(); load.stop(); rows = read_perf("/tmp/writes-w.perf")
    for node, comm, n in selections: top(node[6:] + "/" + comm, [r for r in rows if r[0] == comm and r[1] == pids[node]], n)
def profile_kill(pair, phase, has_perf=True):
    with trial(pair) as tb:
        load = tb.start_load(**target.make_target_load(pair, RATE), duration="1m", interval="0.004s")
        pid = pair.cluster.get_process_id("pair0-a"); origin = time.time() - load.get_elapsed_seconds()
        time.sleep(1 + (phase - load.get_elapsed_seconds()) % 1)
        perf = has_perf and start_perf([pair.cluster.get_process_id("pair0-b")], 1.5)
        time.sleep((phase - load.get_elapsed_seconds() - 0.1) % 1 + 0.1)
        t, m = load.get_elapsed_seconds(), time.monotonic(); os.kill(pid, signal.SIGKILL); time.sleep(0.7)
        tl = load.stop()["timeline"]
        print("kill:", " ".join(f"{i['write_count']}/{i['read_count']}/{i['longest_pause_ms']:.0f}" for i in tl[int(t*250)-1:int(t*250)+26]), [e[-40:] for _, e in read_events(pair.cluster, origin) if "took" in e])
        if not perf: return
        perf.wait(); rows = [r for r in read_perf("/tmp/writes-w.perf") if 0 < r[2] - m < 0.08]
        for comm in ("frontend", "loop0", "loop1", "log", "worker", "encoder"):
            part = [r for r in rows if r[0] == comm]
            bins = collections.Counter(int((r[2] - m) * 250) for r in part)
            top(comm + " " + " ".join(str(bins[i]) for i in range(20)), [r for r in part if r[2] - m < 0.05], 14 if comm in ("frontend", "loop0", "worker") else 4)
exec(open(sys.argv[1]).read())
