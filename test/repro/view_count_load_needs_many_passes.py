#!/usr/bin/env python3
"""After view counts with another ranking are loaded, the controller replaces only a few percent of the replicas' budget in each pass
over the catalog, and is idle in between. The replacement may pause at most MAX_PAUSE_COUNT times. CONTROL=1 loads the same ranking again."""
import asyncio, os, random, time

from library.audience import HARD_DISK, Audience, PlaybackCluster, Video, run_playback_main
from library.checks import IS_CONTROL, check_condition, log_message
from library.fill_harness import SMALL_CACHES, upload_catalog

MAX_PAUSE_COUNT = 4


def load_view_counts(cluster: PlaybackCluster, ranked: list[Video]) -> int:
    """Wait for replicas.converged. Return how often the tasks resumed after a second without any."""
    views = [{"id": video.id, "views": 1e6 / (index + 1)} for index, video in enumerate(ranked)]
    assert cluster.call_api("PUT", "/v1/view-counts", {"period_seconds": 86400, "views": views}).status == 204
    started_at, pause_count, idle_sample_count, idle_seconds, previous_count = time.monotonic(), 0, 0, 0.0, None
    while time.monotonic() - started_at < 300:
        time.sleep(0.25)
        replicas = cluster.get_status()["replicas"]
        progress = replicas["progress"]
        is_idle, previous_count = progress["pending"] + progress["running"] == 0 and progress["completed"] == previous_count, progress["completed"]
        pause_count += not is_idle and idle_sample_count >= 4
        idle_sample_count, idle_seconds = idle_sample_count + 1 if is_idle else 0, idle_seconds + 0.25 * is_idle
        if replicas["converged"]:
            break
    log_message(f"converged={replicas['converged']} seconds={time.monotonic() - started_at:.0f} idle_seconds={idle_seconds:.0f} pause_count={pause_count} replica_count={replicas['count']}")
    return pause_count


async def run_schedule(cluster: PlaybackCluster) -> None:
    cluster.create_nodes(12, controller_flags=["--extra-copy-fraction", "0.2"], **SMALL_CACHES)
    videos = upload_catalog(cluster, int(os.environ.get("VIDEO_COUNT", 2000)), 16)
    cluster.set_injection(cluster.storage_nodes, **{**HARD_DISK, "bytes_per_second": 8e6})
    audience = Audience(cluster)  # The controller needs a model of the disks.
    await audience.add_viewers(lambda: random.choice(videos), 30, 10, segment_count=10)
    await asyncio.sleep(5)
    audience.remove_viewers()
    load_view_counts(cluster, videos)
    pause_count = load_view_counts(cluster, videos if IS_CONTROL else videos[::-1])
    check_condition(pause_count <= MAX_PAUSE_COUNT, f"pause_count={pause_count}, expected at most {MAX_PAUSE_COUNT}")


run_playback_main(run_schedule)
