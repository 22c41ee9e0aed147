#!/usr/bin/python3
"""A CDN loses a catalog that the disks cannot read again before the viewers' buffers end.

It runs scenarios/outage-cdn-cache.yaml with 40 videos. CONTROL=1 has the scenario's 12.
"""
import json, os, pathlib, subprocess, sys, tempfile

from library.checks import IS_CONTROL, check_condition, run_check

VIDEO_COUNT = 12 if IS_CONTROL else 40
SCENARIO_PATH = pathlib.Path(__file__).resolve().parents[2] / "scenarios" / "outage-cdn-cache.yaml"


def check_refill(directory: str) -> None:
    report_path = pathlib.Path(directory, "report.json")
    catalog = f"catalog: {{groups: [{{videos: {VIDEO_COUNT}, length: 10m, zipf: 0.5}}]}}"
    options = ["--set", catalog, "--base-port", os.environ.get("BASE_PORT", "21000"), "--temp-dir", directory, "--output", report_path]
    subprocess.run([sys.argv[1], "bench", SCENARIO_PATH, *options])  # It also fails for other limits than P4's.
    windows = {window["name"]: window for window in json.loads(report_path.read_text())["windows"]}
    stall_ratio = windows["refill"]["summary"]["stall_ratio"]
    check_condition(stall_ratio < 0.01, f"the stall ratio after the CDN's loss is {stall_ratio:.1%}, expected under 1%")


work_directory = tempfile.mkdtemp()
run_check(lambda: check_refill(work_directory), work_directory, lambda: None)
