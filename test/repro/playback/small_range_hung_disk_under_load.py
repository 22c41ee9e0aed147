#!/usr/bin/env python3
"""With one hung disk, a small Range of an admitted stream succeeds within MAX_SECONDS, as whole segments do (C8, K8).
VIEWER_COUNT viewers keep the disks busy, and then the disk with fragment 0 hangs. With CONTROL=1 no disk hangs."""
from playback_library import *

MAX_SECONDS = 10
VIEWER_COUNT = int(os.environ.get("VIEWER_COUNT", 1000))


async def run_schedule(cluster):
    daemons = mount_pausable_disks(cluster, 12)
    cluster.create_nodes(12, gateway_flags=("--memory-bytes", "1GiB", "--cache-bytes", "0"), storage_flags=("--storage-cache-bytes", "2MB"))
    videos = [cluster.upload_video(f"v{index}", 100, 12 * SEGMENT_BYTES) for index in range(30)]
    video = cluster.upload_video("film", 100, 40_000)
    streams, home = [cluster.open_stream(video) for _ in range(30)], cluster.get_json("/v1/videos/film")["fragments"][0][0]
    cluster.set_injection(cluster.storage_nodes, **HARD_DISK)
    audience = Audience(cluster)
    await audience.add_viewers(lambda: random.choice(videos), VIEWER_COUNT, VIEWER_COUNT / 25, first_index=None)

    async def fetch_segment(paths, index, length):
        started_at = time.monotonic()
        status, body = await Connection(cluster.ports["g0"]).send_get(paths[index], 20, f"Range: bytes=0-{length - 1}\r\n" if length else "")
        return status in (200, 206) and body == get_segment(video, index)[:length], round(time.monotonic() - started_at, 1)

    if not IS_CONTROL:
        daemons[home].send_signal(signal.SIGSTOP)
    observer, tasks = asyncio.ensure_future(observe_audience(cluster, audience, 20, "load")), {1000: [], None: []}
    for index, paths in enumerate(streams):
        length = None if index % 2 else 1000
        tasks[length].append(asyncio.ensure_future(fetch_segment(paths, 3 * index + 3, length)))
        await asyncio.sleep(0.6)
    for length, requests in tasks.items():
        results = await asyncio.gather(*requests)
        failure_count = sum(not is_correct or seconds > MAX_SECONDS for is_correct, seconds in results)
        check_condition(failure_count == 0, f"range_bytes={length}: {failure_count} requests failed or took over {MAX_SECONDS} s, expected 0; seconds={[seconds for _, seconds in results]}")
    await observer


enter_mount_namespace()
run_main(run_schedule)
