#!/usr/bin/env python3
"""Admitted streams stall under 1% while one server of each set is paused.
Viewers fill 13 slow hard disks up to the admission limit. Exactly one storage node is then paused at any time, and
another takes its turn every PAUSE_SECONDS. With CONTROL=1 the first node stays paused instead."""
import asyncio, collections, itertools, os, random, signal

from library.audience import Audience, PlaybackCluster, SEGMENT_SECONDS, SLOW_DISK, format_counts, observe_audience, run_playback_main
from library.checks import IS_CONTROL, check_condition, log_message

PAUSE_SECONDS, FAULT_SECONDS = float(os.environ.get("PAUSE_SECONDS", 4)), int(os.environ.get("FAULT_SECONDS", 260))


async def rotate_pause(cluster):
    for name in itertools.cycle(cluster.storage_nodes):
        cluster.signal_nodes([name], signal.SIGSTOP)
        await asyncio.sleep(3600 if IS_CONTROL else PAUSE_SECONDS)
        cluster.signal_nodes([name], signal.SIGCONT)
        await asyncio.sleep(0.2)


async def run_schedule(cluster: PlaybackCluster) -> None:
    cluster.create_nodes(13, gateway_flags=("--cache-bytes", "1MB"), storage_flags=("--storage-cache-bytes", "4MB"))
    videos = [cluster.upload_scaled_video(f"v{index}", 900) for index in range(40)]
    cluster.set_injection(cluster.storage_nodes, **SLOW_DISK)
    audience = Audience(cluster)
    asyncio.ensure_future(audience.add_viewers(lambda: random.choice(videos), 3000, 10, first_index=None))
    counts = await observe_audience(cluster, audience, 120, "no fault", 20)
    assert counts["refused"] > 0, "the audience has not reached the admission limit"
    asyncio.ensure_future(rotate_pause(cluster))
    audience.take_counts()
    total = collections.Counter()
    for _ in range(FAULT_SECONDS // 20):
        await asyncio.sleep(20)
        total.update(counts := audience.take_counts())
        log_message(f"one node paused: viewers={len(audience.tasks)}", format_counts(counts))
    stall_ratio = total["stall_seconds"] / (total["stall_seconds"] + SEGMENT_SECONDS * total["segments"])
    check_condition(stall_ratio < 0.01 and not total["wrong_segments"], f"stall_ratio={stall_ratio:.4f} {format_counts(total)}, expected a ratio under 0.01")


run_playback_main(run_schedule)
