"""Samples where the time of one machine and its nodes goes. time_table.py evaluates the samples."""
import collections
import http.client
import os
import pathlib
import re
import urllib.request
from typing import Any

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
# The metrics of each role, without their prefix. All labels but the disk queue's class are summed.
METRIC_PATTERNS = {
    "storage": "stored_bytes|replica_bytes|assigned_memory_bytes|flash_cache_bytes|read_bytes_total|disk_read_bytes_total|operations_total|channel_seconds_total",
    "gateway": "segments_total|starts_total|refusals_total|uploads_total|forwarded_starts_total|wakeup_delay_seconds|offloaded_streams_ratio|(?:segment|startup|lookup)_seconds_(?:sum|count)",
}


def read_metrics(role: str, port: int) -> dict[str, float]:
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics", timeout=1) as response:
        text = response.read().decode()
    values: dict[str, float] = collections.defaultdict(float)
    for name, labels, value in re.findall(rf"^vodstore_{role}_({METRIC_PATTERNS[role]})({{.*}})? (\S+)$", text, re.MULTILINE):
        operation_class = re.search(r'class="(\w+)"', labels)
        values[f"{name}:{operation_class[1]}" if operation_class else name] += round(float(value), 3)
    return {name: value for name, value in values.items() if value}


def sample_node(role: str, process_id: int | None, metrics_port: int) -> dict[str, float] | None:
    """Returns None while a fault has ended or paused the node."""
    process = pathlib.Path(f"/proc/{process_id}")
    try:
        fields = (process / "stat").read_text().split()
        return {
            "cpu_seconds": (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK"),
            "resident_bytes": int(fields[23]) * os.sysconf("SC_PAGE_SIZE"),
            "descriptors": len(os.listdir(process / "fd")),
            **(read_metrics(role, metrics_port) if role in METRIC_PATTERNS else {}),
        }
    except (OSError, http.client.HTTPException):
        return None


def sample_machine() -> dict[str, Any]:
    """Returns the CPU seconds in each state."""
    ticks = pathlib.Path("/proc/stat").read_text().split()[1:]
    return {state: int(count) / os.sysconf("SC_CLK_TCK") for state, count in zip(CPU_STATES, ticks)}
