#!/usr/bin/env python3
"""A gateway serves one kind of request for each video, and then all members stop. A start, link or lookup must succeed
if the gateway has served any of them. CONTROL=1 also serves the later request before the members stop."""
import subprocess, time

from library.checks import IS_CONTROL, check_condition
from library.cluster import Cluster, run_main, send_request
from library.packages import build_package


def run_schedule(cluster: Cluster) -> None:
    cluster.create_nodes(12, gateway_count=2)
    mp4_path = cluster.directory + "/clip.mp4"
    subprocess.run(["ffmpeg", "-v", "error", "-f", "lavfi", "-i", "testsrc=d=12:s=160x120:r=10", "-c:v", "libx264", "-g", "20", "-pix_fmt", "yuv420p", mp4_path], check=True)
    cluster.upload_video("package", {**build_package(), "poster.jpg": b"poster"}, "?public=poster.jpg")
    for video_id in ("linked", "fetched"):
        cluster.upload_video(video_id, open(mp4_path, "rb").read())
    get_path = lambda video_id, query: cluster.get_json(f"/v1/videos/{video_id}/link{query}")["path"]
    file_query = "?type=file&file=poster.jpg"
    # Each case has the request before the outage, and those during it. g1 serves only these.
    cases = {
        "a start": (get_path("package", ""), {"signing a file link": "/v1/videos/package/link" + file_query, "a file link": get_path("package", file_query)}),
        "signing an MP4 link": ("/v1/videos/linked/link?type=mp4", {"that MP4 link": get_path("linked", "?type=mp4")}),
        "an MP4 link": (get_path("fetched", "?type=mp4"), {"a lookup": "/v1/videos/fetched", "a start": get_path("fetched", "")}),
    }
    get_status = lambda path: send_request(cluster.http_ports["g1"], "GET", path, headers={"Authorization": "Bearer " + cluster.token}).status
    for first_path, later_paths in cases.values():
        for path in [first_path, *(later_paths.values() if IS_CONTROL else ())]:
            assert get_status(path) == 200, f"{path} fails while the members run"
    cluster.stop_nodes(cluster.members)
    time.sleep(3)
    for first_name, (_, later_paths) in cases.items():
        for name, path in later_paths.items():
            status = get_status(path)
            check_condition(status == 200, f"after {first_name}, {name} returned {status}, expected 200")


run_main(run_schedule)
