#!/usr/bin/env python3
"""Applying the lost takedowns first must leave the lost uploads salvageable.

Only s0-s11 know a delete and the next upload of one ID. They are declared lost, and return. CONTROL=1 omits `salvage --apply --takedowns`."""
import signal, time

from library.checks import IS_CONTROL, log_message, wait_until
from library.cluster import run_main
from library.recovery import RecoveryCluster


def run_schedule(cluster: RecoveryCluster) -> None:
    cluster.create_nodes(17)
    homes, other_nodes = cluster.storage_nodes[:12], cluster.storage_nodes[12:]
    cluster.upload_random_video("film")
    cluster.write_backup()
    cluster.stop_nodes(other_nodes, signal.SIGTERM)
    time.sleep(3)
    assert cluster.call_api("DELETE", "/v1/videos/film").status == 204
    cluster.upload_random_video("film")
    cluster.restore_backup()
    cluster.start_other_nodes(excluded=homes, wait=False)
    assert wait_until(lambda: cluster.run_catalog_command("declare-lost", "--accept-data-loss", *homes).returncode == 0, 60, 3)
    cluster.wait_for_rebuild()
    cluster.start_nodes(homes)
    time.sleep(3)
    assert "upload" in cluster.run_catalog_command("salvage").stdout
    if not IS_CONTROL:
        assert cluster.run_catalog_command("salvage", "--apply", "--takedowns").returncode == 0
    cluster.run_catalog_command("salvage", "--apply", "--all")
    log_message(cluster.list_ambiguous())
    cluster.check_readable("after the salvage")


run_main(run_schedule, RecoveryCluster)
