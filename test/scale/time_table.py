#!/usr/bin/env python3
"""Prints where the time of each phase of a machines.py run went, as Markdown.

    time_table.py DIRECTORY PHASE=START:END[:METRIC]...

DIRECTORY has one output directory for each machine. START and END are Unix times. With METRIC, such as stored_bytes or replica_bytes,
a storage node has finished when that reaches 99% of its increase, and the shares cover the time until 90% have finished.
"""
import argparse
import bisect
import collections
import dataclasses
import gzip
import json
import pathlib
import statistics
from collections.abc import Iterable

FINISHED_SHARE = 0.99
DISK_CLASSES = ("foreground", "expedited", "upload", "background", "download")


@dataclasses.dataclass
class Series:
    """The samples of one machine or node."""
    times: list[float] = dataclasses.field(default_factory=list)
    samples: list[dict[str, float]] = dataclasses.field(default_factory=list)

    def select(self, start: float, end: float) -> "Series":
        indexes = slice(bisect.bisect_left(self.times, start), bisect.bisect_right(self.times, end))
        return Series(self.times[indexes], self.samples[indexes])

    def list_values(self, name: str) -> list[float]:
        return [sample.get(name, 0) for sample in self.samples]

    def compute_rate(self, name: str) -> float:
        """A counter that falls has restarted from 0."""
        values = self.list_values(name)
        increase = sum(after - before if after >= before else after for before, after in zip(values, values[1:]))
        return increase / (self.times[-1] - self.times[0]) if len(values) > 1 else 0

    def find_finish_time(self, name: str) -> float:
        values = self.list_values(name)
        return next(time for time, value in zip(self.times, values) if value - values[0] >= FINISHED_SHARE * (values[-1] - values[0]))


@dataclasses.dataclass
class Machine:
    usage: Series
    nodes: dict[str, Series]

    def get_role(self) -> str:
        return "+".join(sorted({name.split("-")[0] for name in self.nodes})) or "generator"

    def compute_shares(self, start: float, end: float) -> dict[str, float]:
        """Divides its cores' time. Other processes than the nodes are the network's tunnels, or the load generator."""
        usage = self.usage.select(start, end)
        rates = {state: usage.compute_rate(state) for state in self.usage.samples[0]}
        node_rate = sum(node.select(start, end).compute_rate("cpu_seconds") for node in self.nodes.values())
        waits = {"iowait": rates["iowait"], "steal": rates["steal"], "idle": rates["idle"]}
        total = sum(rates.values()) or 1  # A machine whose recording has ended has no samples.
        return {name: rate / total for name, rate in {"nodes": node_rate, "other processes": total - sum(waits.values()) - node_rate, **waits}.items()}


def load_machine(path: pathlib.Path) -> Machine:
    machine = Machine(Series(), collections.defaultdict(Series))
    with gzip.open(path, "rt") as lines:
        for row in map(json.loads, lines):
            for series, sample in [(machine.usage, row["machine"]), *((machine.nodes[name], node) for name, node in row["nodes"].items())]:
                series.times.append(row["at"])
                series.samples.append(sample)
    return machine


def compute_quantile(values: Iterable[float], probability: float) -> float:
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, int(probability * len(ordered)))]


def format_quantiles(values: list[float], number_format: str) -> str:
    return "; ".join(format(compute_quantile(values, probability), number_format) for probability in (0.5, 0.9, 1))


def print_cpu_shares(machines: list[Machine], start: float, end: float) -> None:
    shares_by_role = collections.defaultdict(list)
    for machine in machines:
        if len(machine.usage.select(start, end).times) > 1:  # It may have joined after this phase.
            shares_by_role[machine.get_role()].append(machine.compute_shares(start, end))
    names = list(machines[0].compute_shares(start, end))
    print(f"\n| Mean of the machines | {' | '.join(names)} | Least idle |\n|{' --- |' * (len(names) + 2)}")
    for role, shares in sorted(shares_by_role.items()):
        means = " | ".join(f"{statistics.mean(share[name] for share in shares):.0%}" for name in names)
        print(f"| {role} | {means} | {min(share['idle'] for share in shares):.0%} |")


def print_finish_times(nodes: dict[str, Series], owners: dict[str, Machine], start: float, metric: str) -> float:
    """Returns the time at which 90% had finished."""
    seconds = {name: node.find_finish_time(metric) - start for name, node in nodes.items()}
    work = {name: node.list_values(metric)[-1] - node.list_values(metric)[0] for name, node in nodes.items()}
    end = start + compute_quantile(seconds.values(), 0.9)
    print(f"{sum(work.values()):.3g} {metric}. Half, 90% and all of the nodes had finished after {format_quantiles(list(seconds.values()), '.0f')} s.")
    for label, names in (("All nodes", list(nodes)), ("The last tenth", sorted(nodes, key=seconds.__getitem__)[-len(nodes) // 10:])):
        shares = [owners[name].compute_shares(start, end) for name in names]
        print(f"{label}: mean work {statistics.mean(work[name] for name in names):.3g}, machine idle {statistics.mean(share['idle'] for share in shares):.0%},",
              f"steal {statistics.mean(share['steal'] for share in shares):.0%}.")
    return end


def print_disks(nodes: dict[str, Series]) -> None:
    busy = {name: node.compute_rate("channel_seconds_total:foreground") for name, node in nodes.items()}
    means = [f"{name} {statistics.mean(node.compute_rate(f'channel_seconds_total:{name}') for node in nodes.values()):.1%}" for name in DISK_CLASSES]
    print(f"Disk time: {', '.join(means)}. Playback on the median, 90th-percentile and busiest disk: {format_quantiles(list(busy.values()), '.0%')}.")
    ordered = sorted(nodes, key=busy.__getitem__)
    for label, names in (("The idlest tenth", ordered[:len(nodes) // 10]), ("All disks", ordered), ("The busiest tenth", ordered[-len(nodes) // 10:])):
        rates = (f"{statistics.mean(nodes[name].compute_rate(metric) for name in names):.3g} {metric}"
                 for metric in ("channel_seconds_total:foreground", "operations_total:foreground", "disk_read_bytes_total", "read_bytes_total"))
        print(f"{label}, each second: {', '.join(rates)}.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=pathlib.Path)
    parser.add_argument("phases", nargs="+")
    options = parser.parse_args()
    machines = [load_machine(path) for path in options.directory.glob("*/usage.jsonl.gz")]
    owners = {name: machine for machine in machines for name in machine.nodes if name.startswith("storage-")}
    for phase in options.phases:
        label, start_text, end_text, *metric = phase.replace("=", ":").split(":")
        start, end = float(start_text), float(end_text)
        print(f"\n## {label}: {end - start:.0f} s\n")
        nodes = {name: machine.nodes[name].select(start, end) for name, machine in owners.items()}
        if metric:
            end = print_finish_times(nodes, owners, start, metric[0])
        print_disks({name: node.select(start, end) for name, node in nodes.items()})
        print_cpu_shares(machines, start, end)


if __name__ == "__main__":
    main()
