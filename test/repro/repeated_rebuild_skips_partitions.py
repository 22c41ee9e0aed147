#!/usr/bin/env python3
"""`catalog rebuild` is run a second time while the controller applies the markers, from a machine with a round-trip time of
300 ms to the metadata member. Both commands succeed. Every acknowledged video must be listed when the catalog opens.

A rebuild has several partitions only above 50,000 markers on a node, so the script first repeats the lines of the marker logs.
It is a setup error if no rebuild reports an applied_fraction between 0 and 1, which shows several partitions.
CONTROL=1 omits the second command."""
import subprocess, threading, time

from library.checks import IS_CONTROL, VIOLATIONS, log_message, wait_until
from library.cluster import run_main
from library.delay_proxy import create_proxy_credentials
from library.recovery import RecoveryCluster

ATTEMPT_COUNT = 6


def get_rebuild_status(cluster):
    return cluster.get_status().get("rebuild") or {}


def record_applied_fractions(cluster, applied_fractions):
    while True:
        applied_fractions.add(get_rebuild_status(cluster).get("applied_fraction", 0))
        time.sleep(0.02)


def run_schedule(cluster: RecoveryCluster) -> None:
    cluster.create_nodes(12)
    cluster.fill_marker_logs()
    log_message("marker logs are filled")
    proxy_credentials = create_proxy_credentials(cluster, 0.15)
    applied_fractions = set()
    threading.Thread(target=record_applied_fractions, args=(cluster, applied_fractions), daemon=True).start()
    # The race needs a partition to end between two writes of the command, so the procedure is repeated.
    for _ in range(1 if IS_CONTROL else ATTEMPT_COUNT):
        cluster.restore_backup(has_backup=False)
        cluster.start_other_nodes(wait=False)
        if not IS_CONTROL:
            assert wait_until(lambda: get_rebuild_status(cluster).get("running") or cluster.is_catalog_open(), 90, 0.05)
            result = subprocess.run([cluster.binary, "catalog", "rebuild", "--credentials", proxy_credentials], capture_output=True, text=True, timeout=60)
            log_message(f"the second command returned {result.returncode}; the rebuild status is {get_rebuild_status(cluster)}")
            assert result.returncode == 0, result.stderr
        cluster.wait_for_rebuild(120)
        if cluster.list_unreadable():
            time.sleep(15)
            log_message([line for line in cluster.read_log("c0").splitlines() if "catalog rebuilt" in line][-1])
            log_message("health:", cluster.get_json("/v1/health"))
        cluster.check_readable("after the rebuild")
        if VIOLATIONS:
            return
    observed_fractions = sorted(applied_fractions.copy())
    log_message("observed values of applied_fraction:", [round(fraction, 2) for fraction in observed_fractions])
    assert any(0 < fraction < 1 for fraction in observed_fractions), "no rebuild had several partitions: the marker logs are too short"


run_main(run_schedule, RecoveryCluster)
