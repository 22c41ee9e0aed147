#!/usr/bin/env python3
"""A gateway of v0.7.0 that starts after the upgrade joins the cluster, and serves hidden files and withdrawn videos.

It passes if that gateway does not start, or refuses them. CONTROL=1 restarts the gateway with the new release."""
import os, signal
from library.checks import IS_CONTROL, check_condition, wait_until
from library.cluster import run_main
from library.packages import build_package
from library.record_support import call_api, expect_status, fetch_path
from library.upgrade_support import UpgradeCluster


def run_schedule(cluster):
    cluster.create_old_nodes(gateway_count=2)
    cluster.upload_video("pilot", {**build_package(), "poster.jpg": os.urandom(500)}, "?public=poster.jpg")
    paths = {"the hidden file": cluster.get_file_link("pilot", "poster.jpg"), "the withdrawn video": cluster.upload_random_video("finale")["playback_path"]}
    cluster.upgrade_nodes()
    expect_status(call_api(cluster, "POST", "/v1/videos/pilot/hidden-files", {"patterns": ["poster.jpg"]}), 200)
    expect_status(call_api(cluster, "POST", "/v1/videos/finale/withdraw"), 200)
    cluster.stop_nodes(["g1"], signal.SIGTERM)
    cluster.binary = cluster.tested_binary if IS_CONTROL else os.environ["PREVIOUS_BINARY"]
    cluster.start_nodes(["g1"], wait=False)
    wait_until(lambda: cluster.is_ready("g1"), 20)
    for description, path in paths.items():
        check_condition((status := fetch_path(cluster, path, "g1").status) != 200, f"{description} got {status} on the restarted gateway, expected a refusal")


run_main(run_schedule, UpgradeCluster)
