#!/usr/bin/env python3
"""Applying the lost takedowns first must leave the lost uploads salvageable.

Only s0-s11 know a delete and the next upload of one ID. They are declared lost, and return. CONTROL=1 omits `salvage --apply --takedowns`."""
from recovery_library import *


def run_schedule(cluster: Cluster) -> None:
    cluster.create_nodes(17, member_count=1, gateway_count=1)
    homes, other_nodes = cluster.storage_nodes[:12], cluster.storage_nodes[12:]
    cluster.upload_video("film")
    cluster.write_backup()
    cluster.stop_nodes(other_nodes, signal.SIGTERM)
    time.sleep(3)
    assert cluster.call_api("DELETE", "/v1/videos/film")[0] == 204
    cluster.upload_video("film")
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


run_main(run_schedule)
