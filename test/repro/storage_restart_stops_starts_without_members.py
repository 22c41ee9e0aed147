#!/usr/bin/env python3
"""With no metadata member running, a video that the gateway has served a minute ago gets 503 if storage nodes were restarted since (C54).

Five of 12 storage nodes are restarted one at a time, and are ready before the member stops. CONTROL=1 omits the restarts.
The script uses 200 ports from BASE_PORT.
"""
import signal, time

from library.large_cluster import LargeCluster
from library.checks import IS_CONTROL, check_condition
from library.cluster import run_main, send_request


def run_schedule(cluster: LargeCluster) -> None:
    cluster.create_large_cluster(12)
    paths = [cluster.upload_random_video(f"v{index}", segment_count=1)["playback_path"] for index in range(10)]
    time.sleep(15)
    for path in paths:
        assert send_request(cluster.http_ports["g0"], "GET", cluster.open_stream(path)[0]).status == 200
    for name in [] if IS_CONTROL else cluster.storage_nodes[:5]:
        cluster.stop_nodes([name], signal.SIGTERM)
        cluster.start_nodes([name])
        time.sleep(2)
    time.sleep(20)
    cluster.stop_nodes(cluster.members)
    time.sleep(12)
    failures = [response for response in (send_request(cluster.http_ports["g0"], "GET", path) for path in paths) if response.status != 200]
    check_condition(not failures, f"{len(failures)} of {len(paths)} starts of served videos failed with 12 of 12 storage nodes answering, expected 0 "
                                  f"{[(response.status, response.body[-260:]) for response in failures[:1]] or ''}")


run_main(run_schedule, LargeCluster)
