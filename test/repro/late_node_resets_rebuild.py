#!/usr/bin/env python3
"""A storage node that returns during a rebuild must not make the catalog open without acknowledged videos.

The node joined after an earlier rebuild, so its ID is above 1000. The catalog is lost without a backup, and the documented procedure
is run once. The node starts late, with a round-trip time of 150 ms to the metadata member. A rebuild has several partitions only above
50,000 markers on a node, so the script first repeats the lines of the marker logs. CONTROL=1 omits the earlier rebuild, so the node's ID is 13."""
import json, time

from library.checks import IS_CONTROL, VIOLATIONS, log_message, wait_until
from library.cluster import run_main
from library.delay_proxy import create_proxy_credentials
from library.recovery import RecoveryCluster

ATTEMPT_COUNT = 6


def list_rebuild_lines(cluster):
    return [line for line in cluster.read_log("c0").splitlines() if "catalog rebuilt" in line]


def run_schedule(cluster: RecoveryCluster) -> None:
    cluster.create_nodes(12)
    if not IS_CONTROL:
        cluster.run_live_rebuild()
    cluster.fill_marker_logs()
    late_name = cluster.define_storage_node()
    cluster.start_nodes([late_name])
    time.sleep(5)
    log_message("the late node has ID", json.load(open(cluster.list_disks(late_name)[0] + "/storage.json"))["node_id"])
    arguments = cluster.arguments[late_name]
    arguments[arguments.index("--credentials") + 1] = create_proxy_credentials(cluster, 0.075)
    # The race needs a partition to end between two writes of the registration, so the procedure is repeated.
    for _ in range(2 if IS_CONTROL else ATTEMPT_COUNT):
        cluster.restore_backup(has_backup=False)
        cluster.start_other_nodes(excluded=[late_name], wait=False)
        assert wait_until(lambda: (cluster.get_status().get("rebuild") or {}).get("running"), 60, 0.05)
        cluster.start_nodes([late_name])
        log_message("the late node is ready; rebuild:", cluster.get_status().get("rebuild"))
        cluster.wait_for_rebuild(120)
        log_message(list_rebuild_lines(cluster)[-1])
        if cluster.list_unreadable():
            time.sleep(15)
            log_message("health:", cluster.get_json("/v1/health"))
        cluster.check_readable("after the rebuild")
        if VIOLATIONS:
            return


run_main(run_schedule, RecoveryCluster)
