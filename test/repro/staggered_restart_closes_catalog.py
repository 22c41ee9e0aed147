#!/usr/bin/env python3
"""Members that restart on their own, intact disks must open the catalog. One storage node is down, and both followers restart during writes.
MODE=paused_leader: the leader is paused meanwhile, and all members are killed when it serves again.
MODE=staggered: the leader restarts as soon as a follower loads its database. That is a race, so the restarts are repeated.
CONTROL=1 restarts the leader together with the followers."""
import itertools, os, re, signal, threading, time

from library.checks import IS_CONTROL, check_condition, log_message, run_all_modes, wait_until
from library.cluster import run_main
from library.shard_support import ShardedCluster

ATTEMPT_COUNT, OPEN_TIMEOUT = int(os.environ.get("ATTEMPT_COUNT", 30)), 40
DISK_START_MESSAGE, SUPERSEDED_MESSAGE = "starting from this member's disk", "has started on an old disk"
CONFIRMED_MESSAGE = "the history is confirmed"


def write_videos(cluster: ShardedCluster) -> None:
    for index in itertools.count():
        cluster.call_api("PUT", f"/v1/videos/v{index}?segment_bytes=8192", os.urandom(8192), timeout=2)
        time.sleep(0.05)


def count_messages(cluster: ShardedCluster, message: str) -> int:
    return sum(cluster.read_log(name).count(message) for name in cluster.members)


def run_schedule(cluster: ShardedCluster) -> None:
    cluster.create_sharded_nodes(shard_count=1, storage_count=13)
    cluster.stop_nodes(["s12"])
    threading.Thread(target=write_videos, args=(cluster,), daemon=True).start()
    for attempt in range(ATTEMPT_COUNT):
        assert wait_until(lambda: cluster.get_catalog_status().count("follower") == 2, 30), cluster.get_catalog_status()
        time.sleep(1)
        leader = re.search(r"^(m\d).*\bleader", cluster.get_catalog_status(), re.M)[1]
        followers, start_count = [name for name in cluster.members if name != leader], count_messages(cluster, DISK_START_MESSAGE)
        pauses_leader = os.environ["MODE"] == "paused_leader" and not IS_CONTROL
        if pauses_leader:
            cluster.signal_nodes([leader], signal.SIGSTOP)
        cluster.stop_nodes(followers)
        if pauses_leader:
            cluster.start_nodes(followers, wait=False)
            time.sleep(6)
            confirmation_count = cluster.read_log(leader).count(CONFIRMED_MESSAGE)
            cluster.signal_nodes([leader], signal.SIGCONT)
            wait_until(lambda: cluster.read_log(leader).count(CONFIRMED_MESSAGE) > confirmation_count, 15, 0.01)
            cluster.stop_nodes(cluster.members)
        elif not IS_CONTROL:
            cluster.start_nodes(followers, wait=False)
            wait_until(lambda: count_messages(cluster, DISK_START_MESSAGE) > start_count, 15, 0.01)
        cluster.stop_nodes([leader])
        cluster.start_nodes([name for name in cluster.members if name not in cluster.processes], wait=False)
        time.sleep(6)
        is_open = wait_until(lambda: cluster.call_api("GET", "/v1/videos?limit=1", timeout=3).status == 200, OPEN_TIMEOUT)
        log_message(f"attempt={attempt} is_open={is_open} superseded_count={count_messages(cluster, SUPERSEDED_MESSAGE)}")
        if not is_open:
            log_message(cluster.get_catalog_status())
            cluster.stop_nodes(cluster.members)
            cluster.start_nodes(cluster.members, wait=False)
            log_message("is_open after another restart of all members:", wait_until(cluster.is_catalog_open, 15))
            break
    check_condition(is_open, f"the catalog must open within {OPEN_TIMEOUT} s of each restart")


run_all_modes(["paused_leader", "staggered"])
run_main(run_schedule, ShardedCluster)
