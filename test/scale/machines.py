#!/usr/bin/env python3
"""Runs one machine's part of library-full-peak.yaml, or of a scenario with the same windows, on many machines.

Give every machine the binary, the credentials, the scenarios and one layout file. Then run each action on all of them:

    machines.py LAYOUT --host NAME --data-dir DIR --output-dir DIR ACTION

The order is start, record SECONDS (in the background), upload, setup, trial UNIX_TIME, summarize and stop. If setup asks for it, run empty-flash and repeat setup.
`trial` applies the fault of each window but storage-power-loss: cut a storage machine's power yourself, and repeat `start` there.
Collect the output directories, and give them to time_table.py.
"""
import argparse
import collections
import concurrent.futures
import dataclasses
import datetime
import gzip
import itertools
import json
import os
import pathlib
import re
import shutil
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable
from typing import Any

import sampler

FAULT_SECONDS = 30
SAMPLE_SECONDS = 3
KEPT_LOG_BYTES = 400_000
PORTS_PER_MEMBER = 40  # 1, and 2 for each of at most 19 shards


@dataclasses.dataclass
class Layout:
    """The JSON file. Paths are relative to it."""
    executable: str
    credentials: str
    scenario: str
    hosts: dict[str, list[str]]  # of metadata, controller, gateway, storage and generator
    storage_node_count: int
    zone_count: int
    flags: dict[str, list[str]]  # by role; `vodstore bench check` prints the values
    fault_seconds: dict[str, float]  # by window, from the trial's UNIX_TIME
    base_port: int = 7000


@dataclasses.dataclass
class Node:
    role: str
    name: str
    host: str
    port: int
    zone: str = ""

    def get_http_url(self) -> str:
        return f"http://{self.host}:{self.port + 1}"


def list_nodes(layout: Layout) -> list[Node]:
    nodes, port = [], layout.base_port
    for role, port_count in (("metadata", PORTS_PER_MEMBER), ("controller", 1), ("storage", 2), ("gateway", 2)):
        hosts = layout.hosts[role]
        for index in range(layout.storage_node_count if role == "storage" else len(hosts)):
            host_index = index % len(hosts)
            zone = f"zone-{host_index % layout.zone_count}" if role == "storage" else ""
            nodes.append(Node(role, f"{role}-{index}", hosts[host_index], port, zone))
            port += port_count
    return nodes


class Machine:
    def __init__(self, layout: Layout, host: str, data_directory: pathlib.Path, output_directory: pathlib.Path) -> None:
        self.layout, self.host, self.data_directory, self.output_directory = layout, host, data_directory, output_directory
        self.all_nodes = list_nodes(layout)
        self.nodes = [node for node in self.all_nodes if node.host == host]
        self.gateway_urls = [node.get_http_url() for node in self.all_nodes if node.role == "gateway"]
        self.credentials = data_directory / "credentials"
        self.log_directory = output_directory.parent / f"{output_directory.name}-logs"  # Only summarize copies from it.

    def get_process_id(self, node: Node) -> int | None:
        try:
            process_id = int((self.log_directory / f"{node.name}.pid").read_text())
            return process_id if f"\0{node.name}\0" in pathlib.Path(f"/proc/{process_id}/cmdline").read_text() else None
        except (FileNotFoundError, ProcessLookupError):
            return None

    def start_node(self, node: Node) -> None:
        directory = self.data_directory / node.name
        identity = ["--name", node.name, "--credentials", str(self.credentials)]
        if node.role == "metadata" and not directory.exists():
            subprocess.run([self.layout.executable, "catalog", "init", *identity, "--data-dir", directory], check=True)
        flash = ["--flash-dir", f"{directory}-flash"] if "--flash-bytes" in self.layout.flags.get("storage", []) else []
        flags = {
            "metadata": ["--data-dir", directory],
            "controller": [],
            "gateway": ["--spool-dir", directory, "--http-listen", f"0.0.0.0:{node.port + 1}"],
            "storage": ["--data-dir", directory, *flash, "--zone", node.zone, "--auto-format", "--allow-injection",
                        "--metrics-listen", f"127.0.0.1:{node.port + 1}"],
        }[node.role]
        addresses = ["--listen", f"0.0.0.0:{node.port}", "--advertise", f"{node.host}:{node.port}"]
        with open(self.log_directory / f"{node.name}.log", "ab") as log:
            process = subprocess.Popen([self.layout.executable, node.role, *identity, *addresses, *flags, *self.layout.flags.get(node.role, [])],
                                       stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        (self.log_directory / f"{node.name}.pid").write_text(str(process.pid))

    def start_nodes(self, nodes: list[Node]) -> None:
        """Starts those that do not run."""
        if not self.credentials.exists():
            shutil.copytree(self.layout.credentials, self.credentials)
            os.sync()
        for node in nodes:
            if self.get_process_id(node) is None:
                self.start_node(node)

    def signal_nodes(self, nodes: list[Node], number: signal.Signals) -> None:
        for node in nodes:
            if process_id := self.get_process_id(node):
                os.kill(process_id, number)
                print(f"{time.time():.1f} sent {number.name} to {node.name}", flush=True)

    def stop_nodes(self, nodes: list[Node], number: signal.Signals = signal.SIGTERM) -> None:
        self.signal_nodes(nodes, number)
        while any(self.get_process_id(node) for node in nodes):
            time.sleep(0.1)

    def empty_flash(self) -> None:
        """Renews the flash's write limit, which a set-up spends."""
        for directory in list(self.data_directory.glob("*-flash")):
            shutil.rmtree(directory.rename(directory.with_suffix(".removed")))  # The node creates directory again at once.

    def read_token(self) -> str:
        return (pathlib.Path(self.layout.credentials) / "api-tokens").read_text().split()[0]

    def fetch_json(self, path: str) -> Any:
        request = urllib.request.Request(self.gateway_urls[0] + path, headers={"Authorization": f"Bearer {self.read_token()}"})
        with urllib.request.urlopen(request, timeout=10) as response:
            return json.load(response)

    def run_bench(self, *arguments: str, is_sharded: bool = True) -> None:
        generators = self.layout.hosts["generator"]
        if self.host not in (generators if is_sharded else generators[:1]):
            return
        shard = ["--shard", f"{generators.index(self.host)}/{len(generators)}"] if is_sharded else []
        environment = {**os.environ, "VODSTORE_GATEWAY": ",".join(self.gateway_urls), "VODSTORE_TOKEN": self.read_token()}
        subprocess.run([self.layout.executable, "bench", *arguments, self.layout.scenario, *shard], env=environment, check=True)

    def select_leader(self, role: str) -> list[Node]:
        if not any(node.role == role for node in self.nodes):
            return []
        leaders = [node["name"] for node in self.fetch_json("/v1/nodes")["nodes"] if node["role"] == role and node["leader"]]
        return [node for node in self.nodes if node.name in leaders[:1]]

    def select_premiere_server(self) -> list[Node]:
        if not any(node.role == "storage" for node in self.nodes):
            return []
        prefix = re.match(r"bench-\d+-", self.fetch_json("/v1/videos?prefix=bench-&limit=1")["videos"][0]["id"])
        assert prefix is not None
        name = self.fetch_json(f"/v1/videos/{prefix[0]}premiere-0")["fragments"][0][0]
        return [node for node in self.nodes if node.name == name]

    def apply_fault(self, window: str, at: float) -> None:
        select_victims: Callable[[], list[Node]] = {
            "pause-premiere-server": self.select_premiere_server,
            "kill-gateway": lambda: [node for node in self.nodes if node.name == "gateway-1"],
            "kill-controller": lambda: self.select_leader("controller"),
            "restart-zone": lambda: [node for node in self.nodes if node.zone == "zone-1"],
            "kill-metadata-leader": lambda: self.select_leader("metadata"),
        }[window]
        sleep_until(at - 10)
        victims = select_victims()
        sleep_until(at)
        if window == "pause-premiere-server":
            self.signal_nodes(victims, signal.SIGSTOP)
            time.sleep(FAULT_SECONDS)
            self.signal_nodes(victims, signal.SIGCONT)
            return
        self.stop_nodes(victims, signal.SIGTERM if window == "restart-zone" else signal.SIGKILL)
        time.sleep(2 if window == "restart-zone" else FAULT_SECONDS)
        self.start_nodes(victims)

    def sample_usage(self) -> dict[str, Any]:
        nodes = {node.name: sampler.sample_node(node.role, self.get_process_id(node), node.port + 1) for node in self.nodes}
        return {"machine": sampler.sample_machine(), "nodes": {name: sample for name, sample in nodes.items() if sample}}

    def record_samples(self, name: str, take_sample: Callable[[], Any], end: float) -> None:
        with open(self.log_directory / f"{name}.jsonl", "a", buffering=1) as output:
            while time.time() < end:
                try:
                    sample = take_sample()
                except OSError as error:
                    sample = {"error": str(error)}
                print(json.dumps({"at": round(time.time(), 1), **sample}), file=output)
                time.sleep(SAMPLE_SECONDS)

    def record_usage(self, seconds: float) -> None:
        end = time.time() + seconds
        with concurrent.futures.ThreadPoolExecutor() as executor:
            futures = [executor.submit(self.record_samples, "usage", self.sample_usage, end)]
            if self.host == self.layout.hosts["generator"][0]:
                futures.append(executor.submit(self.record_samples, "status", lambda: self.fetch_json("/v1/status"), end))
        for future in futures:
            future.result()

    def run_trial(self, start: float) -> None:
        start_text = datetime.datetime.fromtimestamp(start, datetime.timezone.utc).isoformat()
        with concurrent.futures.ThreadPoolExecutor(16) as executor:
            futures = [executor.submit(self.apply_fault, window, start + seconds) for window, seconds in self.layout.fault_seconds.items()]
            futures.append(executor.submit(self.run_bench, "run", "--start-at", start_text, "--output", str(self.output_directory / "report.json")))
        for future in futures:
            future.result()

    def summarize_logs(self) -> None:
        """Copies the samples. Writes the count of each message, and the first 20 lines of each in each 10 s, so that no log is too large to copy."""
        for path in self.log_directory.glob("*.jsonl"):
            (self.output_directory / f"{path.name}.gz").write_bytes(gzip.compress(path.read_bytes()))
        counts: collections.Counter[str] = collections.Counter()
        period_counts: collections.Counter[tuple[str, str]] = collections.Counter()
        kept = []
        for line in itertools.chain.from_iterable(open(path, errors="replace") for path in self.log_directory.glob("*.log")):
            match = re.match(r'{"time":"(.{18})[^"]*","level":("\w+","msg":"[^"]*")', line)
            period, message = match.groups() if match else ("", "unstructured")
            counts[message] += 1
            period_counts[period, message] += 1
            if period_counts[period, message] <= (20 if match else 1000):
                kept.append(line)
        (self.output_directory / "messages.json").write_text(json.dumps(dict(counts.most_common()), indent=0))
        (self.output_directory / "log.gz").write_bytes(gzip.compress("".join(sorted(kept))[-KEPT_LOG_BYTES * 5:].encode()))


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("layout", type=pathlib.Path)
    parser.add_argument("--host", required=True, help="this machine's name in the layout")
    parser.add_argument("--data-dir", type=pathlib.Path, required=True)
    parser.add_argument("--output-dir", type=pathlib.Path, required=True)
    parser.add_argument("action", choices=["members", "start", "record", "upload", "setup", "empty-flash", "trial", "summarize", "stop"], help="members prints the --metadata of `vodstore init`")
    parser.add_argument("argument", nargs="?", help="the trial's UNIX_TIME, the SECONDS to record, or the one role to start or stop")
    options = parser.parse_args()
    machine = Machine(Layout(**json.loads(options.layout.read_text())), options.host, options.data_dir.resolve(), options.output_dir.resolve())
    os.chdir(options.layout.parent)
    for directory in (machine.data_directory, machine.output_directory, machine.log_directory):
        directory.mkdir(parents=True, exist_ok=True)
    selected = [node for node in machine.nodes if options.argument in (None, node.role)]
    {
        "members": lambda: print(",".join(f"{node.name}={node.host}:{node.port}" for node in machine.all_nodes if node.role == "metadata")),
        "start": lambda: machine.start_nodes(selected),
        "record": lambda: machine.record_usage(float(options.argument)),
        "upload": lambda: machine.run_bench("setup"),
        "setup": lambda: machine.run_bench("setup", is_sharded=False),
        "empty-flash": machine.empty_flash,
        "trial": lambda: machine.run_trial(float(options.argument)),
        "summarize": machine.summarize_logs,
        "stop": lambda: machine.stop_nodes(selected),
    }[options.action]()


if __name__ == "__main__":
    main()
