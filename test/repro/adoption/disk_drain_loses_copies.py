#!/usr/bin/env python3
"""Follows "Replace a disk" in docs/operations.md on a node with two ext4 hard disks whose free space holds read replicas. The node is killed
during the drain while uploads continue. No fragment may need a repair. Usage: SCRIPT BINARY. Requires root and loop devices.
See harness.py. CONTROL=1 kills nothing."""
from harness import *

VIDEO_COUNT, VIDEO_BYTES = 100, 1 << 20


def mount_hard_disk(mount_point: str) -> None:
    os.makedirs(mount_point, exist_ok=True)
    image = tempfile.mktemp(".img", dir=os.path.dirname(mount_point))
    for command in (["truncate", "-s", "24M", image], ["mkfs.ext4", "-q", "-m0", "-b4096", "-N2000", image], ["mount", "-o", "loop", image, mount_point]):
        subprocess.run(command, check=True)
    device = os.stat(mount_point).st_dev
    with open(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/queue/rotational", "w") as flag:
        flag.write("1")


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
    for name in cluster.storage_nodes:
        assert cluster.call_api("PUT", f"/v1/nodes/{name}/injection", {"channels": 1, "shift_ms": 8, "exp_mean_ms": 2, "bytes_per_second": 50e6}).status == 200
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
    mount_hard_disk(drained)
    cluster.run_command("storage", "format", drained)
    check_condition(wait_until(lambda: get_disk_state(cluster, drained) == "healthy", 30), "the new disk is in service")

    result = cluster.run_client("verify", *contents)
    check_condition(result.returncode == 0, f"verify returned {result.returncode}: {result.stderr[-300:]}")
    check_condition(all(cluster.call_api("GET", f"/v1/videos/{video_id}/source").body == content for video_id, content in contents.items()), "every download is identical")
    repairs = cluster.get_json("/v1/status")["repairs"]
    check_condition(repairs["completed"] + repairs["pending"] + repairs["running"] == 0, f"the repairs are {repairs}, expected none")


def run_schedule(cluster: Cluster) -> None:
    mount_points = [cluster.directory + "/s0", cluster.directory + "/second"]
    try:
        for mount_point in mount_points:
            mount_hard_disk(mount_point)
        check_drain(cluster, *mount_points)
    finally:
        subprocess.run(["umount", "--lazy", *mount_points], check=False)


if "IS_UNSHARED" not in os.environ:
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], {**os.environ, "IS_UNSHARED": "1"})
run_main(run_schedule)
