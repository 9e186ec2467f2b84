"""Runs the checker on a finished record, and prints its statistics."""

import collections
import json
import statistics
import subprocess

from harness.cluster import BUILD_DIRECTORY
from harness.reproducer import PAUSE_LIMIT_SECONDS

PRINTED_PAUSE_COUNT = 5


def print_counts(clients, controllers):
    outcome_counts = sum((collections.Counter(client["outcome_counts"]) for client in clients),
                         collections.Counter())
    print("Attempts:", dict(outcome_counts))
    for controller in controllers:
        write_counts = sum((collections.Counter(dict(client["write_counts"])) for client in clients
                            if client["history"].startswith(controller)), collections.Counter())
        if write_counts:
            rates = [write_counts[second]
                     for second in range(min(write_counts), max(write_counts) + 1)]
            print(f"Writes/s in the pool of {controller}: {statistics.median(rates):.0f} in the "
                  f"median second, {max(rates)} in the best")


def list_longest_pauses(clients, rounds):
    """Return the longest pause, and its description, for each set of concurrent fault rounds."""
    pauses = {}
    for client in clients:
        for start_second, seconds in client["pauses"]:
            faults = tuple(
                f"{'+'.join(entry.names)} at {entry.start_seconds:.0f} s" for entry in rounds
                if entry.start_seconds < start_second + 1 + seconds
                and start_second < entry.end_seconds
                and client["history"].startswith((entry.pair, "mobile", "replicated")))
            description = (f"{seconds:.1f} s from {start_second} s, {client['protocol']} client "
                           f"{client['id']} of {client['history']}: {', '.join(faults)}")
            pauses[faults] = max(pauses.get(faults, (0, "")), (seconds, description))
    return sorted(pauses.values(), reverse=True)


def check_record(cluster, rounds, killed_client_ids):
    """Return the findings."""
    result = subprocess.run([BUILD_DIRECTORY / "check_record", cluster.record_directory],
                            stdout=subprocess.PIPE)
    (cluster.record_directory / "report.txt").write_bytes(result.stdout)
    report = json.loads(result.stdout)
    clients, findings = report["clients"], report["violations"]
    print_counts(clients, cluster.controllers)
    pauses = list_longest_pauses(clients, rounds)
    for _, description in pauses[:PRINTED_PAUSE_COUNT]:
        print("Pause of", description)
    if cluster.options.mode != "overlap" and not cluster.options.commands:  # These set limits.
        findings += [f"pause of {description}" for seconds, description in pauses
                     if seconds > PAUSE_LIMIT_SECONDS]
    return findings + [f"no reply to {client['unanswered'][0]}" for client in clients
                       if client["unanswered"] and client["id"] not in killed_client_ids]
