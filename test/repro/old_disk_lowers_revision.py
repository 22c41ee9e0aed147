#!/usr/bin/env python3
"""The sole member returns on a disk that lacks only commits without markers, here those of premieres. The catalog opens with a lower revision
in the same incarnation. A later delete must still take effect on a gateway that has kept running. CONTROL=1 restarts on the present disk."""
import os, shutil, time

from library.checks import IS_CONTROL, check_condition, wait_until
from library.cluster import Cluster, run_main, send_request


def run_schedule(cluster: Cluster) -> None:
    cluster.create_nodes(gateway_count=2)
    records = {video_id: cluster.upload_random_video(video_id) for video_id in ("streamed", "cached", "other")}
    directory = cluster.get_data_directory("m0")
    cluster.stop_nodes(["m0"])
    shutil.copytree(directory, directory + ".old")
    cluster.start_nodes(["m0"])
    is_open = lambda: all(cluster.call_api("GET", "/v1/videos", gateway=name).status == 200 for name in cluster.gateways)
    assert wait_until(is_open, 60)
    for index in range(200):
        premiere = {"starts_at": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 86400 + index)), "ramp_seconds": 600, "expected_viewers": 5}
        assert cluster.call_api("PUT", "/v1/videos/other/premiere", premiere).status == 200
    segments = cluster.open_stream(records["streamed"]["playback_path"])
    assert cluster.call_api("GET", "/v1/videos/cached").status == 200
    time.sleep(2)
    cluster.stop_nodes(["m0"])
    if not IS_CONTROL:
        shutil.rmtree(directory)
        os.rename(directory + ".old", directory)
    cluster.start_nodes(["m0"], wait=False)
    if not wait_until(is_open, 30):
        return check_condition(not IS_CONTROL, "the catalog stays closed")
    for video_id in ("streamed", "cached"):
        assert cluster.call_api("DELETE", "/v1/videos/" + video_id, gateway="g1").status == 204
    time.sleep(11)
    status = send_request(cluster.http_ports["g0"], "GET", segments[0]).status
    check_condition(status != 200, f"a segment got {status} 11 s after the delete")
    cluster.stop_nodes(["m0"])
    status = cluster.call_api("GET", "/v1/videos/cached").status
    check_condition(status != 200, f"without metadata, the lookup of a deleted video got {status}")


run_main(run_schedule)
