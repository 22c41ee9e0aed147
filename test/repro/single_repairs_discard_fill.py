#!/usr/bin/env python3
"""One fragment of a short clip is lost every 40 s during a fill. CONTROL=1 loses none."""
import glob
from library.fill_harness import *

REPAIR_COUNT, REPAIR_INTERVAL, MIN_REPLICA_BYTES = 4, 40, 55_000_000


async def run_schedule(cluster: PlaybackCluster) -> None:
    cluster.create_nodes(13, **SMALL_CACHES)
    versions = [cluster.upload_random_video(f"clip-{index}", 4)["version"] for index in range(REPAIR_COUNT)]
    paths = [glob.glob(f"{cluster.directory}/s*/**/*{version}*", recursive=True)[0] for version in versions]
    await start_fill(cluster, upload_catalog(cluster, 250, 150), 3.3)
    await asyncio.sleep(25)
    before, times = (await get_status(cluster))["replicas"], measure_class_times(cluster)
    for index, path in enumerate(paths):
        if not IS_CONTROL:
            os.remove(path)
        verification = asyncio.ensure_future(asyncio.to_thread(cluster.call_api, "POST", f"/v1/videos/clip-{index}/verify"))
        await asyncio.sleep(REPAIR_INTERVAL)
        log_message("verify returned", (await verification).status, cluster.last_status["repairs"])
    seconds, built_bytes = REPAIR_COUNT * REPAIR_INTERVAL, (await get_status(cluster))["replicas"]["bytes"] - before["bytes"]
    share = (measure_class_times(cluster)["background"] - times["background"]) / seconds
    check_condition(built_bytes >= MIN_REPLICA_BYTES, f"copies took {share:.0%} of the disks for {seconds} s and built {built_bytes} bytes, expected at least {MIN_REPLICA_BYTES}")


run_playback_main(run_schedule)
