#!/usr/bin/env python3
"""One zone of three is paused in a cluster of 44 storage nodes. An overwrite may wait for one hedge of 1 s, but not for two.
The result depends on the ring, so it takes the median of 9 videos. CONTROL=1 kills the zone, so that its nodes refuse connections."""
import signal, statistics, time

from library.checks import IS_CONTROL, check_condition, log_message
from library.cluster import run_main
from library.large_cluster import LargeCluster

MAX_SECONDS, VIDEO_COUNT = 1.5, 9


def run_schedule(cluster: LargeCluster) -> None:
    cluster.create_large_cluster(44, zone_count=3, gateway_count=2)
    assert all(cluster.upload_small_video(f"video-{index}").status == 201 for index in range(VIDEO_COUNT))
    cluster.signal_nodes(cluster.storage_nodes[::3], signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
    time.sleep(8)

    def overwrite_video(index: int) -> tuple[int, float]:
        started_at = time.monotonic()
        return cluster.upload_small_video(f"video-{index}", f"g{index % 2}").status, time.monotonic() - started_at

    statuses, durations = zip(*map(overwrite_video, range(VIDEO_COUNT)))
    log_message("seconds:", [round(duration, 2) for duration in durations])
    check_condition(set(statuses) == {201} and statistics.median(durations) <= MAX_SECONDS,
                    f"statuses={set(statuses)} median_seconds={statistics.median(durations):.1f}, expected 201 within {MAX_SECONDS} s")


run_main(run_schedule, LargeCluster)
