#!/usr/bin/env python3
"""Follows "Replace a disk" in docs/operations.md on a node with two ext4 hard disks whose free space holds read replicas. The node is killed
during the drain while uploads continue. No fragment may need a repair. Requires root and loop devices.
CONTROL=1 kills nothing."""
import glob, os, subprocess, time

from library.checks import IS_CONTROL, check_condition, log_message, wait_until
from library.cluster import Cluster, run_main
from library.disks import enter_mount_namespace, mount_hard_disk

VIDEO_COUNT, VIDEO_BYTES, DISK_BYTES = 100, 1 << 20, 24 << 20


def get_disk_state(cluster: Cluster, path: str) -> str | None:
    node = next(node for node in cluster.get_json("/v1/nodes")["nodes"] if node["name"] == "s0")
    return next((disk["state"] for disk in node.get("disks", []) if disk["path"] == path), None)


def run_node_command(cluster: Cluster, *arguments: str) -> None:
    result = cluster.run_client("node", *arguments)
    assert result.returncode == 0, f"{arguments} returned {result.returncode}: {result.stderr}"


def check_drain(cluster: Cluster, drained: str, other: str) -> None:
    contents: dict[str, bytes] = {}

    def upload_videos(count: int) -> None:
        for _ in range(count):
            video_id, content = f"v{len(contents)}", os.urandom(VIDEO_BYTES)
            contents[video_id] = content
            cluster.upload_video(video_id, content, "?segment_bytes=32768")

    cluster.create_nodes(12)
    cluster.stop_nodes(["s0"])
    cluster.run_command("storage", "format", other)
    cluster.arguments["s0"] += ["--data-dir", other]
    cluster.start_nodes(["s0"])
    assert wait_until(lambda: get_disk_state(cluster, other) == "healthy", 30), "the second disk is not in service"
    upload_videos(VIDEO_COUNT)
    cluster.set_injection(cluster.storage_nodes, channels=1, shift_ms=8, exp_mean_ms=2, bytes_per_second=50e6)
    assert wait_until(lambda: glob.glob(drained + "/copies/*-12-*"), 120), "the disk has no replica"

    run_node_command(cluster, "drain", "s0", "--disk", drained)
    for _ in range(3):
        upload_videos(2)
        log_message(len(glob.glob(drained + "/copies/*")), "files are left")
        if not IS_CONTROL:
            cluster.stop_nodes(["s0"])
            cluster.start_nodes(["s0"])
            assert wait_until(lambda: get_disk_state(cluster, drained) in ("draining", "drained"), 30), "the drain has not resumed"
            time.sleep(1.5)
    run_node_command(cluster, "drain", "s0", "--disk", drained, "--wait")
    subprocess.run(["umount", "--lazy", drained], check=True)
    assert wait_until(lambda: get_disk_state(cluster, drained) == "failed", 30), "the unmounted disk has not failed"
    run_node_command(cluster, "undrain", "s0", "--disk", drained)
    mount_hard_disk(drained, DISK_BYTES)
    cluster.run_command("storage", "format", drained)
    check_condition(wait_until(lambda: get_disk_state(cluster, drained) == "healthy", 30), "the new disk is in service")

    result = cluster.run_client("verify", *contents)
    check_condition(result.returncode == 0, f"verify returned {result.returncode}: {result.stderr[-300:]}")
    check_condition(all(cluster.call_api("GET", f"/v1/videos/{video_id}/source").body == content for video_id, content in contents.items()), "every download is identical")
    repairs = cluster.get_json("/v1/status")["repairs"]
    check_condition(repairs["completed"] + repairs["pending"] + repairs["running"] == 0, f"the repairs are {repairs}, expected none")


def run_schedule(cluster: Cluster) -> None:
    mount_points = [cluster.directory + "/s0", cluster.directory + "/second"]
    for mount_point in mount_points:
        mount_hard_disk(mount_point, DISK_BYTES)
    check_drain(cluster, *mount_points)


enter_mount_namespace()
run_main(run_schedule)
