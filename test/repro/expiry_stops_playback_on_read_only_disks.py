#!/usr/bin/env python3
"""A video must play while its disks are read-only, also when a retained version of it expires meanwhile.
Requires root. CONTROL=1 uploads no second version."""
import signal, subprocess, time

from library.checks import IS_CONTROL, check_condition, wait_until
from library.cluster import Cluster, run_main, send_request
from library.disks import enter_mount_namespace
from library.packages import build_package


def run_schedule(cluster: Cluster) -> None:
    cluster.create_nodes(gateway_flags=["--stream-lifetime", "15s"])
    for _ in range(1 if IS_CONTROL else 2):
        playback_path = cluster.upload_video("film", build_package())["playback_path"]
    names = cluster.storage_nodes[:8]
    cluster.stop_nodes(names, signal.SIGTERM)
    for name in names:
        subprocess.run(["mount", "--bind", "-o", "ro", f"{cluster.directory}/{name}", f"{cluster.directory}/{name}"], check=True)
    cluster.start_nodes(names)
    time.sleep(3)
    cluster.start_stream(playback_path)
    wait_until(lambda: send_request(cluster.http_ports["g0"], "GET", playback_path).status != 200, 90, 2)
    for path in (playback_path, "/v1/videos"):
        response = cluster.call_api("GET", path)
        check_condition(response.status == 200, f"{path[:10]} returned {response.status} {response.body[:200]!r}, expected 200")


enter_mount_namespace()
run_main(run_schedule)
