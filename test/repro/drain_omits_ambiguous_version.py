#!/usr/bin/env python3
"""A drain must copy the fragments of an ambiguous version, also if it begins while 5 other holders are down.

5 holders are drained, removed and erased. The version must still be adoptable. CONTROL=1 stops only 4 other holders."""
import glob, os, shutil, time

from library.checks import IS_CONTROL, log_message, wait_until
from library.cluster import run_main
from library.recovery import RecoveryCluster


def run_schedule(cluster: RecoveryCluster) -> None:
    cluster.create_nodes(24)
    cluster.upload_random_video("film")
    homes = cluster.get_homes("film")
    cluster.restore_backup(has_backup=False)
    for path in glob.glob(cluster.directory + "/s*/markers.*"):
        os.remove(path)
    cluster.start_other_nodes(wait=False)
    if not wait_until(cluster.is_catalog_open, 20):
        cluster.run_catalog_command("declare-lost", "--accept-data-loss", *cluster.storage_nodes)
        cluster.wait_for_rebuild()
    assert wait_until(lambda: "film" in cluster.list_ambiguous(), 20)
    time.sleep(5)
    drained, stopped = homes[:5], homes[5:9 if IS_CONTROL else 10]
    cluster.stop_nodes(stopped)
    time.sleep(4)
    for name in drained:
        assert cluster.call_api("POST", f"/v1/nodes/{name}/drain").status == 202
    is_drained = lambda: all(cluster.get_node_state(name) == "drained" for name in drained)
    if not wait_until(is_drained, 25):
        cluster.start_nodes(stopped)
        assert wait_until(is_drained, 60)
    cluster.stop_nodes(drained)
    for name in drained:
        assert cluster.call_api("DELETE", f"/v1/nodes/{name}").status == 204
        shutil.rmtree(cluster.get_data_directory(name))
    cluster.start_nodes([name for name in stopped if name not in cluster.processes])
    time.sleep(3)
    log_message(cluster.list_ambiguous())
    cluster.run_catalog_command("adopt", "--all")
    cluster.check_readable("after the adoption")


run_main(run_schedule, RecoveryCluster)
