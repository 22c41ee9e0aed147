#!/usr/bin/env python3
"""A version is ambiguous only if markers do not prove that it should have a record.

An upload is acknowledged on s0-s11. After a restore these nodes are declared lost, and then return with its files and markers.
`catalog purge --all` must not delete it. CONTROL=1 runs `catalog salvage` before the purge."""
import signal, time

from library.checks import IS_CONTROL, log_message, wait_until
from library.cluster import run_main
from library.recovery import RecoveryCluster


def salvage_writes(cluster: RecoveryCluster) -> None:
    assert cluster.run_catalog_command("salvage", "--apply", "--all").returncode == 0


def run_schedule(cluster: RecoveryCluster) -> None:
    cluster.create_nodes(17, controller_flags=["--repair-delay", "5s"])
    homes, other_nodes = cluster.storage_nodes[:12], cluster.storage_nodes[12:]
    cluster.write_backup()
    cluster.stop_nodes(other_nodes, signal.SIGTERM)
    time.sleep(3)
    version = cluster.upload_random_video("film")["version"]
    cluster.restore_backup()
    cluster.start_other_nodes(excluded=homes, wait=False)
    assert wait_until(lambda: cluster.run_catalog_command("declare-lost", "--accept-data-loss", *homes).returncode == 0, 40, 3)
    cluster.wait_for_rebuild()
    cluster.run_catalog_command("purge", "--all")
    cluster.start_nodes(homes)
    time.sleep(10)
    log_message("health:", cluster.get_json("/v1/health"))
    if IS_CONTROL:
        salvage_writes(cluster)
    log_message(cluster.list_ambiguous())
    cluster.run_catalog_command("purge", "--all")
    wait_until(lambda: not cluster.list_fragment_files(version=version), 10)
    salvage_writes(cluster)
    cluster.check_readable("after the salvage")
    cluster.run_live_rebuild()
    cluster.check_readable(f"after the rebuild, with {len(cluster.list_fragment_files(version=version))} fragment files")


run_main(run_schedule, RecoveryCluster)
