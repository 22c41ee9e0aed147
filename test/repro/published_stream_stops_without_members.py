#!/usr/bin/env python3
"""While no metadata member answers, the running stream of an available video gets 503 if its availability was ever changed.

The video is uploaded with an embargo and published long before the stream starts on g0. The stream's next request reaches g1.
For any other video, g1 asks the stream's owner. CONTROL=1 uploads the video without the embargo, so its publication changes nothing."""
import os, time
from library.checks import IS_CONTROL, check_condition
from library.cluster import SEGMENT_BYTES, run_main
from library.record_support import call_api, expect_status, fetch_path


def run_schedule(cluster):
    cluster.create_nodes(member_count=3, gateway_count=2)
    record = cluster.upload_video("pilot", os.urandom(8 * SEGMENT_BYTES), f"?segment_bytes={SEGMENT_BYTES}" + "&available_from=2200-01-01T00:00:00Z" * (not IS_CONTROL))
    expect_status(call_api(cluster, "POST", "/v1/videos/pilot/publish"), 200)
    time.sleep(20)
    segment_paths = cluster.open_stream(record["playback_path"])
    expect_status(fetch_path(cluster, segment_paths[0]), 200)
    cluster.stop_nodes(cluster.members)
    statuses = {"g0": [], "g1": []}
    for path in segment_paths[1:6]:
        time.sleep(3)
        for gateway in statuses:
            statuses[gateway].append(fetch_path(cluster, path, gateway).status)
    check_condition(set(statuses["g0"] + statuses["g1"]) == {200}, f"the stream's segments got {statuses}, expected only 200")


run_main(run_schedule)
