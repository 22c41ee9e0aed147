#!/usr/bin/env python3
"""After an audience has left together, starts are refused beside idle disks.
The first audience fills the disks and leaves. 45 s later a quarter as many viewers start.
With CONTROL=1 there is no first audience. A lower bound on what the next audience gets is not documented,
so the check requires only that half of its starts succeed."""
import asyncio, random

from library.audience import Audience, PlaybackCluster, SLOW_DISK, format_counts, observe_audience, run_playback_main
from library.checks import IS_CONTROL, check_condition


async def run_schedule(cluster: PlaybackCluster) -> None:
    cluster.create_nodes(13, gateway_flags=("--cache-bytes", "0"), storage_flags=("--storage-cache-bytes", "2MB"))
    videos = [cluster.upload_scaled_video(f"v{index}", 600) for index in range(40)]
    cluster.set_injection(cluster.storage_nodes, **SLOW_DISK)
    audience, select_video = Audience(cluster), lambda: random.choice(videos)
    if not IS_CONTROL:
        asyncio.ensure_future(audience.add_viewers(select_video, 900, 10, first_index=None))
        await observe_audience(cluster, audience, 110, "first audience")
        audience.remove_viewers()
        await observe_audience(cluster, audience, 40, "idle")
    asyncio.ensure_future(audience.add_viewers(select_video, 120, 3, first_index=None))
    counts = await observe_audience(cluster, audience, 40, "second audience")
    check_condition(counts["admitted"] >= max(1, counts["refused"] + counts["failed_starts"]), f"second audience: {format_counts(counts)}, expected at least half of the starts to succeed")


run_playback_main(run_schedule)
