#!/usr/bin/env python3
"""Runs a local benchmark, and then prints the memory and the descriptors of its nodes over time.

Usage: soak.py vodstore bench run scenarios/capacity-library.yaml --viewers-per-disk 160 --duration 30m
"""
import collections
import contextlib
import pathlib
import statistics
import subprocess
import sys
import time

SAMPLE_SECONDS, ROW_SECONDS = 10, 180

Usage = tuple[float, int]  # resident MiB and open descriptors


def measure_nodes(parent_pid: int) -> dict[str, list[Usage]]:
    """Returns the usage of each child process of parent_pid, by its role."""
    usages = collections.defaultdict(list)
    for process in pathlib.Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError, KeyError, IndexError):  # The process has ended.
            status = dict(line.split(":", 1) for line in (process / "status").read_text().splitlines())
            if int(status["PPid"]) == parent_pid:
                role = (process / "cmdline").read_text().split("\0")[1]
                usages[role].append((int(status["VmRSS"].split()[0]) / 1024, len(list((process / "fd").iterdir()))))
    return usages


def format_row(start_seconds: int, usages: dict[str, list[Usage]]) -> str:
    cells = [
        f"{role} {statistics.mean(memory for memory, _ in samples):.0f} MiB, {statistics.mean(count for _, count in samples):.0f} descriptors"
        for role, samples in sorted(usages.items())
    ]
    return f"Minute {start_seconds // 60:3}, means for each process: " + "; ".join(cells)


def main() -> int:
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    rows: dict[int, dict[str, list[Usage]]] = collections.defaultdict(lambda: collections.defaultdict(list))
    started_at = time.monotonic()
    with subprocess.Popen(sys.argv[1:]) as benchmark:
        while benchmark.poll() is None:
            for role, samples in measure_nodes(benchmark.pid).items():
                rows[int(time.monotonic() - started_at) // ROW_SECONDS * ROW_SECONDS][role] += samples
            with contextlib.suppress(subprocess.TimeoutExpired):
                benchmark.wait(SAMPLE_SECONDS)
    for start_seconds, usages in rows.items():
        print(format_row(start_seconds, usages))
    return benchmark.returncode


if __name__ == "__main__":
    sys.exit(main())
