#!/usr/bin/python3
"""A small range or a picture of trick play reserves one fragment's memory, but decodes the whole segment if that fragment's server is down.

300 viewers each request the first 100 kB of another 2.5 MB segment, as players of an I-frame playlist do, while the
server with fragment 0 is down. CONTROL=1 kills the server with fragment 11 instead.
"""
import asyncio, collections, time

from library.films import MemoryMonitor
from library.audience import Connection, PlaybackCluster, run_playback_main
from library.checks import IS_CONTROL, check_condition, log_message

BUDGET_BYTES, VIEWER_CONNECTION_BYTES, TOLERANCE_BYTES = 512 << 20, 50_000, 64 << 20
VIEWER_COUNT, SEGMENT_BYTES, RANGE_BYTES = 300, 2_500_000, 100_000


async def run_schedule(cluster: PlaybackCluster) -> None:
    cluster.create_nodes(gateway_flags=["--memory-bytes", str(BUDGET_BYTES)])
    video = cluster.upload_scaled_video("video", VIEWER_COUNT, SEGMENT_BYTES)
    paths = []
    for index in range(VIEWER_COUNT):
        paths.append(f"{cluster.start_stream(video.playback_path)}/0/{index}.bin")
        time.sleep(0.02)
    cluster.set_injection(cluster.storage_nodes, channels=1, shift_ms=7.5, exp_mean_ms=2.5, bytes_per_second=200e6)
    cluster.stop_nodes(cluster.get_json("/v1/videos/video")["fragments"][11 if IS_CONTROL else 0][:1])
    time.sleep(8)  # The gateway returns the memory of the upload.

    async def request_range(index: int) -> tuple[int, bool]:
        connection = Connection(cluster.http_ports["g0"])
        status, body = await connection.send_get(paths[index], 60, f"Range: bytes=0-{RANGE_BYTES - 1}\r\n")
        connection.close()
        return status, body == video.content[index * SEGMENT_BYTES:index * SEGMENT_BYTES + RANGE_BYTES]

    monitor = MemoryMonitor(cluster.processes["g0"].pid)
    results = collections.Counter(await asyncio.gather(*map(request_range, range(VIEWER_COUNT))))
    log_message("responses by (status, is_identical):", dict(results))
    max_bytes = BUDGET_BYTES + VIEWER_COUNT * VIEWER_CONNECTION_BYTES + TOLERANCE_BYTES
    check_condition(monitor.peak_bytes <= max_bytes, f"the gateway's peak is {monitor.peak_bytes >> 20} MiB, expected at most {max_bytes >> 20} MiB with --memory-bytes {BUDGET_BYTES >> 20}MiB")


run_playback_main(run_schedule)
