#!/usr/bin/env python3
"""Metadata members whose disks hang stay ready, and /v1/health is "ok", even when no listing or upload succeeds.

Each member has an ext4 image, which fsfreeze makes hang. CONTROL=1 pauses the processes instead. Requires root and loop devices.
"""
import os, signal, subprocess

from library.checks import IS_CONTROL, check_condition, wait_until
from library.cluster import run_main
from library.disks import enter_mount_namespace, run_system_command
from library.recovery import RecoveryCluster


def mount_member_disk(cluster, member):
    image_path, directory = f"{cluster.directory}/{member}.img", cluster.get_data_directory(member)
    run_system_command("truncate", "--size", "120M", image_path)
    run_system_command("mkfs.ext4", "-q", image_path)
    os.mkdir(directory)
    run_system_command("mount", "-o", "loop", image_path, directory)
    cluster.cleanup_functions.append(lambda: subprocess.run(["fsfreeze", "--unfreeze", directory], capture_output=True))


def impair_member(cluster, member):
    if IS_CONTROL:
        cluster.signal_nodes([member], signal.SIGSTOP)
    else:
        run_system_command("fsfreeze", "--freeze", cluster.get_data_directory(member))


def describe_members(cluster):
    nodes = [(node["name"], node["state"], node.get("leader", False)) for node in cluster.get_json("/v1/nodes").get("nodes", []) if node["role"] == "metadata"]
    return f"members={nodes} ready={[cluster.is_ready(member) for member in cluster.members]}"


def run_schedule(cluster: RecoveryCluster) -> None:
    for member in ("m0", "m1", "m2"):
        mount_member_disk(cluster, member)
    cluster.create_nodes(12, member_count=3)
    cluster.upload_random_video("film")
    leader = [node["name"] for node in cluster.get_json("/v1/nodes")["nodes"] if node["role"] == "metadata" and node.get("leader")][0]
    impair_member(cluster, leader)
    wait_until(lambda: cluster.get_health().get("level") != "ok", 60, 1)
    health = cluster.get_health()
    check_condition(health.get("level") in ("warning", "critical"), f"with 1 of 3 members impaired for up to 60 s, health={health}, expected a warning; {describe_members(cluster)}")

    impair_member(cluster, [member for member in cluster.members if member != leader][0])
    wait_until(lambda: cluster.get_health().get("level") == "critical", 60, 1)
    status, health = cluster.call_api("GET", "/v1/videos").status, cluster.get_health()
    assert status == 503, f"a listing without a majority returned {status}, expected 503"
    check_condition(health.get("level") == "critical", f"with 2 of 3 members impaired for up to 60 s, listings get 503 and health={health}, expected critical")


enter_mount_namespace()
run_main(run_schedule, RecoveryCluster)
