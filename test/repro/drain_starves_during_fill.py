#!/usr/bin/env python3
"""A running node is drained while read replicas are built and playback takes half of the disks. CONTROL=1 turns replicas off."""
from library.fill_harness import *

MEASURED_SECONDS, MIN_COPY_COUNT = 90, 30


async def run_schedule(cluster: PlaybackCluster) -> None:
    cluster.create_nodes(13, controller_flags=NO_REPLICA_FLAGS if IS_CONTROL else [], **SMALL_CACHES)
    await start_fill(cluster, upload_catalog(cluster, 250, 150), 3.3)
    await asyncio.sleep(40)
    assert cluster.run_client("node", "drain", "s0").returncode == 0
    while not (await get_status(cluster))["moves"]["running"]:
        await asyncio.sleep(0.5)
    log_message("the drain has begun")
    await asyncio.sleep(MEASURED_SECONDS)
    moves = (await get_status(cluster))["moves"]
    check_condition(moves["completed"] >= MIN_COPY_COUNT, f"moves after {MEASURED_SECONDS} s: {moves}, expected at least {MIN_COPY_COUNT} completed")


run_playback_main(run_schedule)
