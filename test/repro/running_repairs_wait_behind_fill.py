#!/usr/bin/env python3
"""A node with at most 5 fragments dies during a fill, so all repairs start at once. CONTROL=1 turns replicas off."""
from library.fill_harness import *

MAX_REPAIR_SECONDS = 30


async def run_schedule(cluster: PlaybackCluster) -> None:
    cluster.create_nodes(13, controller_flags=["--repair-delay", "5s", "--no-rebalance", *(NO_REPLICA_FLAGS if IS_CONTROL else [])], **SMALL_CACHES)
    videos = upload_catalog(cluster, 250, 150)
    cluster.start_nodes([cluster.define_storage_node(SMALL_CACHES["storage_flags"])])
    time.sleep(5)
    for index in range(5):
        cluster.upload_scaled_video(f"late-{index}", 150)
    await start_fill(cluster, videos, 3.3)
    await asyncio.sleep(50)
    cluster.stop_nodes(["s13"])
    while not (await get_status(cluster))["repairs"]["running"]:
        await asyncio.sleep(0.2)
    started_at = time.monotonic()
    log_message("the repairs have begun")
    while (repairs := (await get_status(cluster))["repairs"])["running"] + repairs["pending"] and time.monotonic() - started_at < 150:
        await asyncio.sleep(0.5)
    seconds = time.monotonic() - started_at
    check_condition(seconds <= MAX_REPAIR_SECONDS, f"repairs after {seconds:.0f} s: {repairs}, expected their end within {MAX_REPAIR_SECONDS} s")


run_playback_main(run_schedule)
