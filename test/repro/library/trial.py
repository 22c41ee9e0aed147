"""Trials of `vodstore bench` as checks."""
import os, shlex, subprocess, sys, tempfile
from typing import NoReturn

from .checks import check_condition, run_check


def run_trial_main(scenario: str) -> NoReturn:
    """Check the limits of scenario. Each gateway uses one processor, so that its CPU time does not depend on the machine's size."""
    directory, executable = tempfile.mkdtemp(), os.path.abspath(sys.argv[1])

    def check_trial() -> None:
        with open(f"{directory}/scenario.yaml", "w") as file:
            file.write(scenario)
        with open(f"{directory}/node", "w") as file:
            file.write(f'#!/bin/sh\n[ "$1" = gateway ] && export GOMAXPROCS=1\nexec {shlex.quote(executable)} "$@"\n')
        os.chmod(f"{directory}/node", 0o755)
        arguments = ["--executable", f"{directory}/node", "--temp-dir", directory, "--base-port", os.environ.get("BASE_PORT", "20000")]
        report = subprocess.run([executable, "bench", "run", f"{directory}/scenario.yaml", *arguments], stdout=subprocess.PIPE, text=True).stdout
        print(report, flush=True)
        verdict = report.splitlines()[-1]
        if not verdict.startswith(("PASS", "FAIL")):
            raise RuntimeError(f"the trial ended with {verdict!r}, expected PASS or FAIL")
        check_condition(verdict.startswith("PASS"), "the trial meets its limits")
        check_condition(" stalled=0 " in verdict, "no viewer stalls")

    run_check(check_trial, directory, lambda: None)
