#!/usr/bin/env python3
"""Runs a scenario on a cluster without replicas or view counts, and prints how its replicas and its audience grow.

    test/bench/new_cluster.py --bench ./vodstore --output new.json scenarios/new-cluster-overload.yaml --seed 2

The catalog is uploaded with replicas turned off. Unknown arguments go to "vodstore bench".
Rates are unscaled and for each disk. The capacity is the viewers over admission's usage.
"""
import argparse
import json
import pathlib
import statistics
import subprocess
import tempfile

COLUMNS = "{:>7} {:>8} {:>8} {:>8} {:>5} {:>8} {:>10} {:>6}"
HEADER = ("seconds", "viewers", "refused", "stall s", "busy", "capacity", "replica GB", "MB/s")
SET_UP_ARGUMENTS = ["--policy", "full,no-replicas", "--viewers-per-disk", "0.5", "--duration", "4s", "--warmup", "4s", "--set", "{ramp: 0s, load_changes: [], faults: []}"]


def print_progress(report: dict, interval_seconds: int, byte_scale: float) -> None:
    disk_count, samples = report["disk_count"], report["cluster"]["samples"]
    print(COLUMNS.format(*HEADER))
    for start in range(0, int(report["windows"][0]["end_seconds"]), interval_seconds):
        seconds = [second for second in report["timeline"] if start <= second["time"] < start + interval_seconds]
        polled = [sample for sample in samples if start <= sample["seconds"] <= start + interval_seconds + 0.5]
        if len(polled) < 2:
            continue
        viewer_count = statistics.mean(second["viewers"] for second in seconds) / disk_count
        refused_share = sum(second["refusals"] for second in seconds) / max(1, sum(second["starts"] for second in seconds))
        utilization, usage = (statistics.mean(sample[key] for sample in polled) for key in ("mean_utilization", "admission_usage"))
        first_bytes, last_bytes = (sample["replica_bytes"] / byte_scale / disk_count for sample in (polled[0], polled[-1]))
        rate = (last_bytes - first_bytes) / (polled[-1]["seconds"] - polled[0]["seconds"])
        print(COLUMNS.format(
            start + interval_seconds, f"{viewer_count:.1f}", f"{refused_share:.0%}", f"{sum(second['stall_seconds'] for second in seconds):.0f}",
            f"{utilization:.2f}", f"{viewer_count / max(usage, 0.01):.0f}", f"{last_bytes / 1e9:.2f}", f"{rate / 1e6:.1f}"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False)
    parser.add_argument("--bench", required=True, help="the vodstore executable")
    parser.add_argument("--output", required=True, type=pathlib.Path, help="the file for the report")
    parser.add_argument("--temp-dir", default="/dev/shm")
    parser.add_argument("--interval-seconds", type=int, default=60)
    parser.add_argument("--byte-scale", type=float, default=0.001, help="the scenario's byte_scale")
    options, arguments = parser.parse_known_args()
    options.output.unlink(missing_ok=True)
    with tempfile.TemporaryDirectory(dir=options.temp_dir) as directory:
        command = [options.bench, "bench", *arguments, "--cluster-dir", directory]
        subprocess.run([*command, *SET_UP_ARGUMENTS], stdout=subprocess.DEVNULL, check=False)  # So small a trial may fail its limits.
        status = subprocess.run([*command, "--output", options.output], check=False).returncode
    if options.output.exists():
        print_progress(json.loads(options.output.read_text()), options.interval_seconds, options.byte_scale)
    raise SystemExit(status)


if __name__ == "__main__":
    main()
