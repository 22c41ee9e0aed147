#!/usr/bin/python3
"""Every request for a public file or a source decodes and holds a manifest of its own, outside --memory-bytes.

MODE=poster: 1,000 viewers request the 60 kB poster of a 2-hour ladder at once.
MODE=download: 100 slow clients download a ladder with 98,000 segments.
CONTROL=1 starts one stream of the video first, whose manifest the requests then share.
"""
import asyncio, collections, os, resource, socket, time

from library.films import MemoryMonitor, build_film
from library.audience import Connection, PlaybackCluster, run_playback_main
from library.checks import IS_CONTROL, check_condition, log_message, run_all_modes

BUDGET_BYTES = 256 << 20
# docs/deployment.md, "Gateway resources"
VIEWER_CONNECTION_BYTES, DOWNLOAD_CONNECTION_BYTES = 50_000, 8_000_000
TOLERANCE_BYTES = 64 << 20
VIEWER_COUNT, DOWNLOAD_COUNT = 1000, 100


async def request_posters(cluster: PlaybackCluster, poster: bytes, link: str) -> int:
    async def request_poster() -> tuple[int, bool]:
        connection = Connection(cluster.http_ports["g0"])
        status, body = await connection.send_get(link, 120)
        connection.close()
        return status, body == poster

    results = collections.Counter(await asyncio.gather(*(request_poster() for _ in range(VIEWER_COUNT))))
    log_message("responses by (status, is_identical):", dict(results))
    return VIEWER_COUNT * VIEWER_CONNECTION_BYTES


def begin_downloads(cluster: PlaybackCluster) -> int:
    """Begin one download at a time. Each client reads the status line, and then waits."""
    clients, status_lines = [], collections.Counter()
    for _ in range(DOWNLOAD_COUNT):
        client = socket.socket()
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
        client.settimeout(60)
        client.connect(("127.0.0.1", cluster.http_ports["g0"]))
        client.sendall(f"GET /v1/videos/film/source HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {cluster.token}\r\n\r\n".encode())
        status_lines[client.recv(12)] += 1
        clients.append(client)
    time.sleep(3)
    log_message("responses:", dict(status_lines))
    return DOWNLOAD_COUNT * DOWNLOAD_CONNECTION_BYTES


async def run_schedule(cluster: PlaybackCluster) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    is_poster, poster = os.environ["MODE"] == "poster", os.urandom(60_000)
    cluster.create_nodes(gateway_flags=["--memory-bytes", str(BUDGET_BYTES)])
    archive, _ = build_film(1800 if is_poster else 14_000, 300, extra_files={"poster.jpg": poster})
    record = cluster.upload_video("film", archive, "?public=poster.jpg")
    link = cluster.get_file_link("film", "poster.jpg")
    if is_poster:
        cluster.set_injection(cluster.storage_nodes, channels=1, shift_ms=7.5, exp_mean_ms=2.5, bytes_per_second=200e6)
    if IS_CONTROL:
        cluster.start_stream(record["playback_path"])
    time.sleep(8)  # The gateway returns the memory of the upload.
    monitor, before = MemoryMonitor(cluster.processes["g0"].pid), cluster.get_metrics("g0")
    connection_bytes = await request_posters(cluster, poster, link) if is_poster else begin_downloads(cluster)
    after = cluster.get_metrics("g0")
    log_message({name: round(after[name] - before[name], 1) for name in ("vodstore_gateway_manifest_reads_total", "process_cpu_seconds_total")})
    max_bytes = BUDGET_BYTES + connection_bytes + TOLERANCE_BYTES
    check_condition(monitor.peak_bytes <= max_bytes, f"the gateway's peak is {monitor.peak_bytes >> 20} MiB, expected at most {max_bytes >> 20} MiB with --memory-bytes {BUDGET_BYTES >> 20}MiB")


run_all_modes(["poster", "download"])
run_playback_main(run_schedule)
