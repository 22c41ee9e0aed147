#!/usr/bin/env python3
"""With one hung disk, a small Range of an admitted stream succeeds within MAX_SECONDS, as whole segments do.
VIEWER_COUNT viewers keep the disks busy, and then the disk with fragment 0 hangs. With CONTROL=1 no disk hangs."""
import asyncio, os, random, signal, subprocess, time

from library.audience import Audience, Connection, HARD_DISK, PlaybackCluster, SCALED_SEGMENT_BYTES, get_segment, observe_audience, run_playback_main
from library.checks import IS_CONTROL, check_condition, wait_until
from library.disks import enter_mount_namespace

MAX_SECONDS = 10
VIEWER_COUNT = int(os.environ.get("VIEWER_COUNT", 1000))


def mount_pausable_disks(cluster, storage_count):
    """Put each storage node's data directory on bindfs. SIGSTOP to one of the returned processes hangs that disk."""
    daemons = {}
    for name in (f"s{index}" for index in range(storage_count)):
        mount_point = cluster.get_data_directory(name)
        os.mkdir(mount_point)
        os.mkdir(mount_point + "-backing")
        daemons[name] = subprocess.Popen(["bindfs", "-f", "-o", "direct_io", "--no-allow-other", mount_point + "-backing", mount_point], stderr=subprocess.DEVNULL)
        cluster.cleanup_functions.append(daemons[name].kill)
        assert wait_until(lambda: os.path.ismount(mount_point), 5), f"bindfs did not mount {mount_point}"
    return daemons


async def run_schedule(cluster: PlaybackCluster) -> None:
    daemons = mount_pausable_disks(cluster, 12)
    cluster.create_nodes(12, gateway_flags=("--cache-bytes", "0"), storage_flags=("--storage-cache-bytes", "2MB"))
    videos = [cluster.upload_scaled_video(f"v{index}", 100, 12 * SCALED_SEGMENT_BYTES) for index in range(30)]
    video = cluster.upload_scaled_video("film", 100, 40_000)
    streams, home = [cluster.open_stream(video.playback_path) for _ in range(30)], cluster.get_json("/v1/videos/film")["fragments"][0][0]
    cluster.set_injection(cluster.storage_nodes, **HARD_DISK)
    audience = Audience(cluster)
    await audience.add_viewers(lambda: random.choice(videos), VIEWER_COUNT, VIEWER_COUNT / 25, first_index=None)

    async def fetch_segment(paths, index, length):
        started_at = time.monotonic()
        status, body = await Connection(cluster.http_ports["g0"]).send_get(paths[index], 20, f"Range: bytes=0-{length - 1}\r\n" if length else "")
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
run_playback_main(run_schedule)
