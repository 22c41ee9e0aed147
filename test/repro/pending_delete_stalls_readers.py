#!/usr/bin/env python3
"""A delete that misses its range of nodes must delay no listing, and fail no later upload of its ID.

29 of 41 storage nodes are drained and then stop answering, as after a power-off. A delete gets 503. CONTROL=1 stops only 20 nodes."""
import os, signal, time

from library.checks import IS_CONTROL, check_condition
from library.cluster import SEGMENT_BYTES, run_main
from library.recovery import RecoveryCluster


def check_request(cluster: RecoveryCluster, method: str, path: str, expected: int, body: bytes | None = None) -> None:
    start_time = time.monotonic()
    status = cluster.call_api(method, path, body, timeout=60).status
    seconds = time.monotonic() - start_time
    check_condition(status == expected and seconds < 3, f"{method} {path} returned {status} after {seconds:.1f} s, expected {expected} within 3 s")


def run_schedule(cluster: RecoveryCluster) -> None:
    cluster.create_nodes(12)
    cluster.upload_random_video("film")
    drained_names = [cluster.define_storage_node() for _ in range(29)]
    cluster.start_nodes(drained_names)
    time.sleep(5)
    cluster.drain_nodes(drained_names, 150)
    cluster.signal_nodes(drained_names[:20] if IS_CONTROL else drained_names, signal.SIGSTOP)
    time.sleep(8)
    assert cluster.call_api("DELETE", "/v1/videos/film").status == (204 if IS_CONTROL else 503)
    check_request(cluster, "GET", "/v1/videos/film", 404)
    check_request(cluster, "GET", "/v1/videos", 200)
    check_request(cluster, "PUT", f"/v1/videos/film?segment_bytes={SEGMENT_BYTES}", 201, os.urandom(SEGMENT_BYTES))
    check_request(cluster, "GET", "/v1/videos/film/source", 200)


run_main(run_schedule, RecoveryCluster)
