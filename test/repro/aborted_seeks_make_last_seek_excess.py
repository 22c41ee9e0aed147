#!/usr/bin/env python3
"""A viewer scrubs through the shipped nginx: 12 seeks 50 ms apart, of which it aborts all but the last. Downloads keep the disks busy.

nginx completes aborted misses, so the gateway counts them as unanswered, and reads the last seek in the class of downloads.
Requires nginx. CONTROL=1 sends the same requests to the gateway."""
import http.client, os, threading, time

from library.checks import IS_CONTROL, check_condition, log_message
from library.cluster import Cluster, run_main, send_request
from library.nginx import start_proxy

SEGMENT_BYTES, SEGMENT_COUNT = 256 << 10, 400
SEEK_COUNT, SEEK_INTERVAL = 12, float(os.environ.get("SEEK_INTERVAL", 0.05))
DOWNLOAD_COUNT = int(os.environ.get("DOWNLOAD_COUNT", 32))
MAX_SEEK_SECONDS = 2


def scrub_stream(port: int, segment_paths: list[str]) -> tuple[int, float]:
    """Return the status and the duration of the last seek."""
    assert send_request(port, "GET", segment_paths[0]).status == 200
    time.sleep(1)
    for seek_index in range(1, SEEK_COUNT):
        connection = http.client.HTTPConnection("127.0.0.1", port)
        connection.request("GET", segment_paths[30 * seek_index])
        time.sleep(SEEK_INTERVAL)
        connection.close()
    started_at = time.monotonic()
    response = send_request(port, "GET", segment_paths[30 * SEEK_COUNT])
    if response.status != 200:
        log_message(response.body[:200])
    return response.status, round(time.monotonic() - started_at, 2)


def run_schedule(cluster: Cluster) -> None:
    cluster.create_nodes(storage_flags=["--storage-cache-bytes", "0"])
    start_proxy(cluster)
    records = [cluster.upload_random_video(f"film{index}", SEGMENT_COUNT, SEGMENT_BYTES) for index in range(3)]
    for index in range(DOWNLOAD_COUNT):
        cluster.upload_random_video(f"archive{index}", 16, SEGMENT_BYTES)
    streams = [cluster.open_stream(record["playback_path"]) for record in records]
    cluster.set_injection(cluster.storage_nodes, channels=1, shift_ms=float(os.environ.get("SHIFT_MS", 120)))

    def repeat_download(index: int) -> None:
        while True:
            cluster.call_api("GET", f"/v1/videos/archive{index}/source", timeout=120)

    for index in range(DOWNLOAD_COUNT):
        threading.Thread(target=repeat_download, args=(index,), daemon=True).start()
    time.sleep(6)
    results = []
    for segment_paths in streams:
        results.append(scrub_stream(cluster.http_ports["g0"] if IS_CONTROL else cluster.proxy_port, segment_paths))
        time.sleep(3)
    check_condition(all(status == 200 and seconds <= MAX_SEEK_SECONDS for status, seconds in results),
                    f"the last seeks had (status, seconds) {results}, expected 200 within {MAX_SEEK_SECONDS} s")


run_main(run_schedule)
