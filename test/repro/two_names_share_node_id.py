#!/usr/bin/env python3
"""Two storage nodes must never be registered with one ID.

The catalog is lost, `catalog create` opens an empty one by mistake, and nodes start before `catalog rebuild`. A new node, with a round-trip time of 700 ms to the metadata member,
has been assigned ID 1 but is not registered yet when the intact node with ID 1 starts. The script finds that moment by the counter's key
in the member's write-ahead log. CONTROL=1 starts the new node after the intact one has registered."""
import glob, json, time

from library.checks import IS_CONTROL, check_condition, log_message, wait_until
from library.cluster import run_main
from library.delay_proxy import create_proxy_credentials
from library.recovery import RecoveryCluster

COUNTER_KEY = b"c/node-counter"


def get_node_id(cluster, name):
    return json.load(open(cluster.list_disks(name)[0] + "/storage.json"))["node_id"]


def has_counter_write(cluster):
    return any(COUNTER_KEY in open(path, "rb").read(1 << 16) for path in glob.glob(cluster.get_data_directory("m0") + "/shard-000/member/wal/*.wal"))


def run_schedule(cluster: RecoveryCluster) -> None:
    cluster.create_nodes(12)
    for index in range(10):
        cluster.upload_random_video(f"v{index}")
    time.sleep(3)
    first_name = next(name for name in cluster.storage_nodes if get_node_id(cluster, name) == 1)
    cluster.stop_nodes(list(cluster.processes))
    cluster.replace_members()
    assert cluster.run_catalog_command("create").returncode == 0
    new_name = cluster.define_storage_node()
    arguments = cluster.arguments[new_name]
    arguments[arguments.index("--credentials") + 1] = create_proxy_credentials(cluster, 0.35)
    if not IS_CONTROL:
        cluster.start_nodes([new_name], wait=False)
        assert wait_until(lambda: has_counter_write(cluster), 30, 0.005), "the new node was assigned no ID in 30 s"
    cluster.start_nodes([first_name], wait=False)
    time.sleep(5)
    assert cluster.run_catalog_command("rebuild").returncode == 0
    cluster.start_other_nodes(wait=False)
    is_open = wait_until(cluster.is_catalog_open, 45)
    time.sleep(15)
    node_ids = {node["name"]: node.get("id") for node in cluster.get_json("/v1/nodes").get("nodes", []) if node["name"] in (first_name, new_name)}
    stored_ids = {name: get_node_id(cluster, name) for name in (first_name, new_name) if cluster.is_ready(name)}
    log_message(f"is_open={is_open}; registered: {node_ids}; health: {cluster.get_json('/v1/health')}")
    check_condition(len(set(stored_ids.values())) == len(stored_ids), f"the ready nodes have IDs {stored_ids}, expected distinct IDs")
    if is_open:
        log_message("healthy fragments:", [cluster.count_healthy_fragments(video_id) for video_id in cluster.contents], "unreadable:", len(cluster.list_unreadable()))


run_main(run_schedule, RecoveryCluster)
