#!/usr/bin/env python3
"""No reader may see a write that the loss of the catalog would undo. A delete gets 503 while all storage nodes are stopped.
Each read must then fail, or still show the video. CONTROL=1 omits the delete."""
import shutil, time

from library.checks import IS_CONTROL, check_condition
from library.cluster import Cluster, run_main
from library.packages import build_package

PATHS = ["/v1/videos/film", "/v1/videos", "/v1/search?text=film", "/v1/retained-versions", "/v1/videos/film/premiere", "/v1/premieres"]


def run_schedule(cluster: Cluster) -> None:
    cluster.create_nodes()
    for _ in range(2):
        cluster.upload_video("film", build_package())
    premiere = {"starts_at": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 86400)), "ramp_seconds": 600, "expected_viewers": 5}
    assert cluster.call_api("PUT", "/v1/videos/film/premiere", premiere).status == 200
    cluster.stop_nodes(cluster.storage_nodes)
    if not IS_CONTROL:
        assert cluster.call_api("DELETE", "/v1/videos/film").status == 503
    for path in PATHS:
        response = cluster.call_api("GET", path)
        check_condition(response.status == 503 or response.status == 200 and b'"film"' in response.body, f"{path} returned {response.status} {response.body[:60]!r}, expected 503 or the video")

    cluster.stop_nodes(list(cluster.processes))
    shutil.rmtree(cluster.directory + "/m0")
    cluster.initialize_member("m0")
    cluster.start_nodes(cluster.members)
    cluster.run_command("catalog", "rebuild", "--credentials", cluster.credentials)
    cluster.start_nodes(cluster.storage_nodes + cluster.controllers + cluster.gateways)
    assert cluster.call_api("GET", "/v1/videos/film").status == 200, "the rebuild has not undone the delete"


run_main(run_schedule)
