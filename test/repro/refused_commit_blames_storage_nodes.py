#!/usr/bin/env python3
"""An overwrite that its range refuses is retried for 15 s, and its 503 and health then state a wrong outcome and a wrong cause.

40 of 54 storage nodes are lost and drained, so the video accepts no new version. The control loses 20.
"""
import time

from library.checks import IS_CONTROL, check_condition, log_message, wait_until
from library.cluster import run_main
from library.large_cluster import LargeCluster


def run_schedule(cluster: LargeCluster) -> None:
    cluster.create_large_cluster(14)
    cluster.upload_random_video("film")
    lost_names = cluster.add_storage_nodes(40)[:20 if IS_CONTROL else 40]
    assert wait_until(lambda: cluster.get_status()["storage"]["up_count"] == 54, 30), "storage nodes are not up after 30 s"
    time.sleep(3)
    cluster.stop_nodes(lost_names)
    cluster.drain_nodes(lost_names)
    time.sleep(3)
    assert cluster.upload_small_video("first").status == 201, "a first upload has failed"
    started_at = time.monotonic()
    response = cluster.upload_small_video("film")
    log_message(f"the overwrite returned {response.status} after {time.monotonic() - started_at:.1f} s")
    check_condition(b"may still take effect" not in response.body, f"the response does not call an unsent commit unconfirmed: {response.body[:300]}")
    time.sleep(3)
    messages = [condition["message"] for condition in cluster.get_health().get("conditions", [])]
    check_condition(not any("fewer than 12 storage nodes" in message for message in messages), f"health does not blame the {54 - len(lost_names)} writable nodes: {messages}")


run_main(run_schedule, LargeCluster)
