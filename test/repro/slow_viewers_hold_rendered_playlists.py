#!/usr/bin/python3
"""Each response with a generated media playlist holds a copy of its own, which no limit counts and which is never spilled.

1,000 slow viewers request the media playlist of a video of 48 hours, without Accept-Encoding.
CONTROL=1 requests a segment of the same size instead.
"""
import collections, resource, socket, time

from library.films import MemoryMonitor
from library.checks import IS_CONTROL, check_condition, log_message
from library.cluster import Cluster, run_main

BUDGET_BYTES, VIEWER_CONNECTION_BYTES, TOLERANCE_BYTES = 256 << 20, 50_000, 64 << 20
VIEWER_COUNT, SEGMENT_COUNT = 1000, 48 * 900


def run_schedule(cluster: Cluster) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster.create_nodes(gateway_flags=["--memory-bytes", str(BUDGET_BYTES)])
    record = cluster.upload_random_video("video", *((1, 1_000_000) if IS_CONTROL else (SEGMENT_COUNT, 100)))
    time.sleep(5)
    monitor, clients, status_lines = MemoryMonitor(cluster.processes["g0"].pid), [], collections.Counter()
    for _ in range(VIEWER_COUNT):
        path = cluster.start_stream(record["playback_path"]) + ("/0/0.bin" if IS_CONTROL else "/0/index.m3u8")
        client = socket.socket()
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)  # Loopback's packet size would let the kernel buffer the response.
        client.settimeout(30)
        client.connect(("127.0.0.1", cluster.http_ports["g0"]))
        client.sendall(f"GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
        status_lines[client.recv(12)] += 1
        clients.append(client)
        time.sleep(0.015)
    time.sleep(3)
    log_message("responses:", dict(status_lines))
    max_bytes = BUDGET_BYTES + VIEWER_COUNT * VIEWER_CONNECTION_BYTES + TOLERANCE_BYTES
    check_condition(monitor.peak_bytes <= max_bytes, f"the gateway's peak is {monitor.peak_bytes >> 20} MiB, expected at most {max_bytes >> 20} MiB with --memory-bytes {BUDGET_BYTES >> 20}MiB")


run_main(run_schedule)
