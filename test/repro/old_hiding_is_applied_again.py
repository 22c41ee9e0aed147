#!/usr/bin/env python3
"""A rebuild keeps later writes.

A poster is hidden during a rebuild, and s0 restarts before the rebuild ends. The poster is published again. The other 11 nodes
are then replaced by drains, and the catalog is rebuilt. The poster must stay public. CONTROL=1 does not restart s0."""
import json, signal, time

from library.checks import IS_CONTROL, check_condition, wait_until
from library.cluster import run_main
from library.packages import build_package
from library.recovery import RecoveryCluster


def run_schedule(cluster: RecoveryCluster) -> None:
    cluster.create_nodes(12, controller_flags=["--move-grace", "1s"])
    files = {**build_package(), "poster.jpg": b"poster"}
    cluster.upload_video("film", files, "?public=poster.jpg")
    link = cluster.get_json("/v1/videos/film/link?type=file&file=poster.jpg")["path"]
    time.sleep(3)
    cluster.stop_nodes(cluster.controllers, signal.SIGTERM)
    assert cluster.run_catalog_command("rebuild").returncode == 0
    time.sleep(2)
    status, _, body = cluster.call_api("POST", "/v1/videos/film/hidden-files", json.dumps({"patterns": ["poster.jpg"]}))
    assert status == 200, body
    time.sleep(1)
    if not IS_CONTROL:
        cluster.stop_nodes(["s0"], signal.SIGTERM)
    cluster.start_other_nodes(excluded=["s0"])
    cluster.start_other_nodes()
    assert cluster.call_api("GET", link).status in (403, 404)
    time.sleep(3)
    cluster.upload_video("film", files, "?public=poster.jpg")
    assert cluster.call_api("GET", link).status == 404
    assert cluster.call_api("PUT", "/v1/videos/film/public-files", json.dumps({"patterns": ["poster.jpg"], "additive": True})).status == 204
    assert cluster.call_api("GET", link).body == b"poster"

    old_nodes = cluster.storage_nodes[1:]
    cluster.start_nodes([cluster.define_storage_node() for _ in old_nodes])
    time.sleep(4)
    cluster.drain_nodes(old_nodes)
    cluster.stop_nodes(old_nodes, signal.SIGTERM)
    for name in old_nodes:
        assert wait_until(lambda: cluster.call_api("DELETE", "/v1/nodes/" + name).status == 204, 30), f"{name} was not removed"
    time.sleep(3)
    assert cluster.call_api("GET", link).body == b"poster"
    cluster.run_live_rebuild()
    status = cluster.call_api("GET", link).status
    check_condition(status == 200, f"the poster of the later upload returned {status} after the rebuild, expected 200")


run_main(run_schedule, RecoveryCluster)
