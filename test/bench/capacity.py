#!/usr/bin/env python3
"""Runs scenarios/capacity-ROW.yaml at the given viewers for each disk, side by side, and prints one table.

    test/bench/capacity.py --bench ./vodstore library=150,165 zones=220 clips=130

A row's loads run in turn on one cluster, and end with the first that fails, unless "auto" follows it.
That load is the admission limit that the previous trial suggests. The script needs root, and for each
row that runs at once about 5 cores and 20 GB in --temp-dir. No trial runs beside a set-up.
"""
import argparse
import concurrent.futures
import dataclasses
import json
import pathlib
import re
import shutil
import subprocess
import sys
import tempfile

SCENARIOS = pathlib.Path(__file__).resolve().parents[2] / "scenarios"
PORTS_PER_ROW = 200
# The set-up ends with a trial that is too small to teach the cluster anything.
SET_UP_ARGUMENTS = ["--viewers-per-disk", "0.5", "--set", "{duration: 4s, warmup: 4s, ramp: 0s}"]
COLUMNS = "{:<11} {:>4} {:>5} {:>4} {:>5} {:>5} {:>14} {:>9} {:>4} {:>25} {:>4} {:>6} {:>6}  {}"
HEADER = ("row", "load", "plays", "503s", "stall", "p99 s", "busy/p90/most", "usage/max", "ms", "play/drop/waste/seek/hicc", "ops", "Mbit/s", "lag", "result")
DISK_TIME_KEYS = ("played_ms", "unplayed_ms", "undelivered_ms", "positioning_ms", "hiccup_ms")


@dataclasses.dataclass
class Row:
    name: str
    loads: list[float | None]  # None stands for auto.
    base_port: int = 0
    cluster_directory: pathlib.Path | None = None
    lines: list[str] = dataclasses.field(default_factory=list)


def parse_row(text: str) -> Row:
    name, _, loads = text.partition("=")
    if not (SCENARIOS / f"capacity-{name}.yaml").exists():
        raise argparse.ArgumentTypeError(f"{SCENARIOS} has no capacity-{name}.yaml")
    if loads.startswith("auto"):
        raise argparse.ArgumentTypeError(f"the first load of {name} is auto, expected a number")
    return Row(name, [None if load == "auto" else float(load) for load in loads.split(",") if load])


def run_bench(options: argparse.Namespace, row: Row, label: str, arguments: list[str]) -> dict | None:
    """Returns the report, or None after adding the error to the row."""
    output = options.output_directory / f"{row.name}-{label}.json"
    output.unlink(missing_ok=True)
    command = [options.bench, "bench", SCENARIOS / f"capacity-{row.name}.yaml", "--seed", options.seed, "--base-port", row.base_port,
               "--cluster-dir", row.cluster_directory, "--output", output]
    if options.executable:
        command += ["--executable", options.executable.resolve()]
    for setting in options.set:
        names, separator, override = setting.partition("=")
        if not separator or row.name in names.split(","):
            command += ["--set", override or names]
    log_path = output.with_suffix(".log")
    with log_path.open("w") as log:
        subprocess.run([*map(str, command), *arguments], stdout=log, stderr=log, check=False)
    if output.exists() and output.stat().st_size > 0:
        lag = re.search(r"scheduling lag p99 (\S+),", log_path.read_text())
        return {**json.loads(output.read_text()), "lag": lag and lag[1] or "?"}
    row.lines.append(f"{row.name:<12} {label}: {log_path.read_text().strip().splitlines()[-1][:160]}")
    return None


def format_report(row: Row, load: float, report: dict) -> str:
    window = report["windows"][0]
    summary, findings = window["summary"], report["cluster"]["findings"]
    disk_time = findings["disk_time"]
    return COLUMNS.format(
        row.name, f"{load:g}", f"{summary['playing_viewers_per_disk']:.1f}", window["counts"]["refusals"], f"{summary['stalled_viewer_share']:.2%}",
        f"{summary['startup_p99_seconds']:.2f}",
        f"{findings['mean_utilization']:.2f}/{disk_time['p90_utilization']:.2f}/{findings['max_utilization']:.2f}",
        f"{findings['mean_admission_usage']:.2f}/{findings['max_admission_usage']:.2f}", f"{findings.get('disk_ms_per_played_segment', 0):.1f}",
        "/".join(f"{disk_time[key]:.1f}" for key in DISK_TIME_KEYS), f"{findings.get('disk_operations_per_played_segment', 0):.2f}",
        f"{summary.get('played_mbps', 0):.2f}", report["lag"], "pass" if report["passed"] else "FAIL " + "; ".join(report["failures"])[:90])


def estimate_limit(load: float, report: dict) -> float:
    """Returns the load at which the peak of the trial that report describes would just have been admitted."""
    window, usage = report["windows"][0], report["cluster"]["findings"]["max_admission_usage"]
    if window["counts"]["refusals"] > 0:
        return round(min(load, window["summary"]["playing_viewers_per_disk"]) * 0.98)
    return round(load / max(usage, 0.8))


def run_trials(options: argparse.Namespace, row: Row) -> None:
    report = None
    for index, load in enumerate(row.loads):
        load = load or estimate_limit(row.loads[index - 1], report)
        row.loads[index] = load
        report = run_bench(options, row, f"{load:g}", ["--viewers-per-disk", str(load), *(["--duration", options.duration] if options.duration else [])])
        if report:
            row.lines.append(format_report(row, load, report))
            print(row.lines[-1], file=sys.stderr, flush=True)
        if not report or not report["passed"] and row.loads[index + 1:index + 2] != [None]:
            return


def run_batch(options: argparse.Namespace, rows: list[Row]) -> None:
    directory = pathlib.Path(tempfile.mkdtemp(prefix="vodstore-capacity-", dir=options.temp_dir))
    for index, row in enumerate(rows):
        row.base_port, row.cluster_directory = options.base_port + index * PORTS_PER_ROW, directory / row.name
    try:
        with concurrent.futures.ThreadPoolExecutor(len(rows)) as executor:
            reports = list(executor.map(lambda row: run_bench(options, row, "set-up", SET_UP_ARGUMENTS), rows))
            list(executor.map(lambda row: run_trials(options, row), [row for row, report in zip(rows, reports) if report]))
    finally:
        shutil.rmtree(directory)


def run_on_kept_cluster(options: argparse.Namespace, row: Row) -> None:
    row.base_port, row.cluster_directory = options.base_port, options.cluster_dir
    if not row.loads:
        run_bench(options, row, "set-up", SET_UP_ARGUMENTS)
    run_trials(options, row)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("rows", nargs="+", type=parse_row, metavar="ROW=LOAD[,LOAD...]")
    parser.add_argument("--bench", default="vodstore", help="the build that generates the load (default: %(default)s)")
    parser.add_argument("--executable", type=pathlib.Path, help="the build that runs the nodes (default: that of --bench)")
    parser.add_argument("--set", action="append", default=[], metavar="[ROW,...=]YAML", help="overrides keys of the named rows, or of all")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", help="of each measurement, such as 15m (default: the scenario's)")
    parser.add_argument("--parallel", type=int, default=5, help="rows that run at once (default: %(default)s)")
    parser.add_argument("--base-port", type=int, default=20000, help=f"each row that runs at once takes {PORTS_PER_ROW} ports (default: %(default)s)")
    parser.add_argument("--temp-dir", default="/dev/shm", help="for the clusters (default: %(default)s)")
    parser.add_argument("--cluster-dir", type=pathlib.Path, help="run the rows in turn on this one cluster, and keep it; a ROW without loads only sets it up")
    parser.add_argument("--output-directory", type=pathlib.Path, help="for each trial's report and log (default: a new one)")
    options = parser.parse_args()
    if len({row.name for row in options.rows}) < len(options.rows):
        parser.error("a row is repeated; list all its loads at once, as in library=150,165")
    options.output_directory = options.output_directory or pathlib.Path(tempfile.mkdtemp(prefix="vodstore-capacity-reports-"))
    options.output_directory.mkdir(parents=True, exist_ok=True)
    if options.cluster_dir:
        for row in options.rows:
            run_on_kept_cluster(options, row)
    else:
        for first in range(0, len(options.rows), options.parallel):
            run_batch(options, options.rows[first:first + options.parallel])
    print(f"Reports: {options.output_directory}")
    print(COLUMNS.format(*HEADER))
    print("\n".join(line for row in options.rows for line in row.lines))


if __name__ == "__main__":
    main()
