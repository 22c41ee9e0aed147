#!/usr/bin/env python3
"""A backup from before the upgrade registers nodes of v0.7.0 again. A delete during its rebuild must not destroy the trash.

PREVIOUS_BINARY is the executable of v0.7.0. CONTROL=1 takes the backup after the upgrade."""
import os, shutil, signal, time

from library.checks import IS_CONTROL, check_condition, wait_until
from library.cluster import Cluster, run_main


def run_schedule(cluster: Cluster) -> None:
    binary, run_command, backup = cluster.binary, cluster.run_command, cluster.directory + "/backup"
    cluster.binary = os.environ["PREVIOUS_BINARY"]
    cluster.create_nodes()
    cluster.upload_video("other", b"0" * 3000, "?segment_bytes=1000")
    run_command("catalog", "backup", "--credentials", cluster.credentials, backup)
    cluster.binary = binary
    for name in list(cluster.processes):
        cluster.stop_nodes([name], signal.SIGTERM)
        cluster.start_nodes([name])
    assert wait_until(lambda: cluster.call_api("GET", "/v1/changes").status == 200, 30), "the upgrade is incomplete after 30 s"
    if IS_CONTROL:
        run_command("catalog", "backup", "--credentials", cluster.credentials, backup)
    first = cluster.upload_video("pilot", b"1" * 3000, "?segment_bytes=1000")
    assert cluster.call_api("DELETE", "/v1/videos/pilot").status == 204
    second = cluster.upload_video("pilot", b"2" * 3000, "?segment_bytes=1000")

    cluster.stop_nodes(list(cluster.processes))
    shutil.rmtree(cluster.directory + "/m0")
    run_command("catalog", "init", "--restore", "--credentials", cluster.credentials, "--name", "m0", "--data-dir", cluster.directory + "/m0")
    cluster.start_nodes(["m0"])
    run_command("catalog", "restore", "--credentials", cluster.credentials, backup)
    cluster.start_nodes(cluster.storage_nodes)
    cluster.start_nodes(["g0"], wait=False)
    time.sleep(3)
    assert wait_until(lambda: cluster.call_api("DELETE", "/v1/videos/pilot").status == 204, 30), "no delete succeeds during the rebuild"
    cluster.start_nodes(["c0"])
    assert wait_until(lambda: cluster.call_api("GET", "/v1/trash").status == 200, 60), "the rebuild has not ended after 60 s"
    versions = {entry["version"] for entry in cluster.get_json("/v1/trash")["videos"]}
    check_condition(first["version"] in versions, "the trash has the video that was deleted before the restore")
    check_condition(second["version"] in versions, "the trash has the video that was deleted during the rebuild")


run_main(run_schedule)
