#!/usr/bin/env python3
"""While an overwrite that extends the video's period is pending, the streams of the version that it replaces get 503.

Both the old and the new period allow playback. Only 4 storage nodes can open their marker log, and all serve reads.
CONTROL=1 repeats the old period with the overwrite."""
import os, time
from library.checks import IS_CONTROL, check_condition
from library.cluster import SEGMENT_BYTES, run_main
from library.record_support import call_api, expect_status, fetch_path


def run_schedule(cluster):
    cluster.create_nodes()
    format_query = lambda year: f"?segment_bytes={SEGMENT_BYTES}&available_until={year}-01-01T00:00:00Z"
    segment_paths = cluster.open_stream(cluster.upload_video("pilot", os.urandom(8 * SEGMENT_BYTES), format_query(2100))["playback_path"])
    expect_status(fetch_path(cluster, segment_paths[0]), 200)
    for name in cluster.storage_nodes[4:]:
        path = f"{cluster.get_data_directory(name)}/markers.log"
        open(path, "a").close()
        os.rename(path, path + ".saved")
        os.mkdir(path)
    expect_status(call_api(cluster, "PUT", "/v1/videos/pilot" + format_query(2100 if IS_CONTROL else 2200), os.urandom(SEGMENT_BYTES), timeout=90), 503)
    expect_status(call_api(cluster, "GET", "/v1/videos/pilot"), 503)
    statuses = []
    for path in segment_paths[1:5]:
        time.sleep(3)
        statuses.append(fetch_path(cluster, path).status)
    check_condition(set(statuses) == {200}, f"the running stream's segments got {statuses}, expected only 200")


run_main(run_schedule)
