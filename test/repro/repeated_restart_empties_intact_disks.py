#!/usr/bin/env python3
"""Members that only ever restart on their own intact disks must open the catalog. All three are killed just after one has confirmed
its history, and then twice more while they start, before an election. CONTROL=1 lets the catalog open before those two restarts."""
import time

from library.checks import IS_CONTROL, check_condition, log_message, wait_until
from library.cluster import run_main
from library.shard_support import ShardedCluster

ATTEMPT_COUNT, OPEN_TIMEOUT = 2, 30
CONFIRMED_MESSAGE = "the history is confirmed"


def run_schedule(cluster: ShardedCluster) -> None:
    def count_messages(messages: tuple[str, ...]) -> int:
        return sum(cluster.read_log(name).count(message) for name in cluster.members for message in messages)

    def restart_members(*awaited_messages: str) -> bool:
        cluster.stop_nodes(cluster.members)
        previous_count = count_messages(awaited_messages)
        cluster.start_nodes(cluster.members, wait=False)
        return bool(awaited_messages) and wait_until(lambda: count_messages(awaited_messages) > previous_count, 4, 0.002)

    cluster.create_sharded_nodes(shard_count=1)
    for attempt in range(ATTEMPT_COUNT):
        assert wait_until(lambda: all(map(cluster.is_ready, cluster.storage_nodes)) and cluster.get_status().get("storage", {}).get("up_count") == 12, 30)
        cluster.upload_random_video(f"v{attempt}")
        time.sleep(1)
        cluster.stop_nodes(cluster.storage_nodes)  # As after a power loss, the members are up before the storage nodes.
        restart_members()
        time.sleep(5)
        confirmation_count = count_messages((CONFIRMED_MESSAGE,))
        cluster.start_nodes(cluster.storage_nodes, wait=False)
        wait_until(lambda: count_messages((CONFIRMED_MESSAGE,)) > confirmation_count, 8, 0.002)  # v0.8.0 lacks the message.
        for _ in range(2):
            log_message("a member started empty:", restart_members("starting empty"))
            time.sleep(0.3)
            if IS_CONTROL:
                cluster.wait_for_rebuild()
        restart_members()
        if not (is_open := wait_until(lambda: cluster.call_api("GET", "/v1/videos?limit=1", timeout=3).status == 200, OPEN_TIMEOUT)):
            log_message(f"attempt={attempt}", cluster.get_catalog_status())
            break
    check_condition(is_open, f"the catalog must open within {OPEN_TIMEOUT} s of the last restart")


run_main(run_schedule, ShardedCluster)
