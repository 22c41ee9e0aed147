#!/usr/bin/env python3
"""Uploads must succeed on small ext4 disks whose free space read replicas have filled. Fragments take 60% of each disk,
and 4 concurrent uploads take a further 25%. Requires root and loop devices.
CONTROL=1 allows no replicas."""
import concurrent.futures, os

from library.checks import IS_CONTROL, check_condition, wait_until
from library.cluster import Cluster, run_main
from library.disks import enter_mount_namespace, mount_ext4_disk

NODE_COUNT, VIDEO_BYTES, LARGE_UPLOAD_COUNT = 12, 2 << 20, 4


def upload_synthetic_video(cluster: Cluster, video_id: str, size: int) -> int:
    return cluster.call_api("PUT", f"/v1/videos/{video_id}?segment_bytes=32768", os.urandom(size), timeout=120).status


def check_uploads(cluster: Cluster) -> None:
    disk = os.statvfs(cluster.directory + "/s0")
    disk_bytes = NODE_COUNT * disk.f_bavail * disk.f_frsize
    if IS_CONTROL:
        os.environ["VODSTORE_EXTRA_COPY_FRACTION"] = "0"
    cluster.create_nodes(NODE_COUNT)
    cluster.set_injection(cluster.storage_nodes, channels=1, shift_ms=2, exp_mean_ms=0.5, bytes_per_second=100e6)
    video_ids = [f"v{index}" for index in range(int(0.6 * disk_bytes / 1.5 / VIDEO_BYTES))]
    assert all(upload_synthetic_video(cluster, video_id, VIDEO_BYTES) == 201 for video_id in video_ids)
    assert cluster.call_api("PUT", "/v1/view-counts", {"period_seconds": 3600, "views": [{"id": video_id, "views": 1} for video_id in video_ids]}).status < 300
    assert IS_CONTROL or wait_until(lambda: cluster.get_json("/v1/status")["replicas"]["bytes"] > 0.28 * disk_bytes, 120), "replicas fill less than 28% of the disks after 120 s"

    size = int(0.25 * disk_bytes / 1.5 / LARGE_UPLOAD_COUNT)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        statuses = list(executor.map(lambda index: upload_synthetic_video(cluster, f"large-{index}", size), range(LARGE_UPLOAD_COUNT)))
    check_condition(set(statuses) == {201}, f"the uploads returned {statuses}, expected 201")
    full_names = [name for name in cluster.storage_nodes if "no space left on device" in cluster.read_log(name)]
    check_condition(not full_names, f"the file systems of {full_names} were full, expected none")


def run_schedule(cluster: Cluster) -> None:
    for index in range(NODE_COUNT):
        mount_ext4_disk(f"{cluster.directory}/s{index}", 56 << 20)
    check_uploads(cluster)


enter_mount_namespace()
run_main(run_schedule)
