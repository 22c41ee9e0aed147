#!/usr/bin/env python3
"""A read replica that was made last, and is then played much, must move to the outer cylinders while it plays.
The script finds it by searching the disks' images. Requires root and loop devices.
CONTROL=1 plays nothing, and expects no move."""
import glob, mmap, os, time

from library.checks import IS_CONTROL, check_condition, wait_until
from library.cluster import Cluster, run_main, send_request
from library.disks import enter_mount_namespace, mount_hard_disk
from library.packages import parse_playlist

NODE_COUNT, DISK_BYTES, VIDEO_COUNT, SEGMENT_COUNT, SEGMENT_BYTES = 12, 40 << 20, 240, 16, 16384


def find_lowest_address(cluster: Cluster, content: bytes) -> float:
    """Returns a fraction of the disk, or 1 without a replica. No fragment holds a whole segment."""
    addresses = [DISK_BYTES]
    for path in glob.glob(cluster.directory + "/s*.img"):
        with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as image:
            addresses.append(image.find(content[:SEGMENT_BYTES]))
    return min(address for address in addresses if address >= 0) / DISK_BYTES


def upload_replicated_videos(cluster: Cluster, video_ids: list[str]) -> bytes:
    for video_id in video_ids:
        content = os.urandom(SEGMENT_COUNT * SEGMENT_BYTES)
        assert cluster.call_api("PUT", f"/v1/videos/{video_id}?segment_bytes={SEGMENT_BYTES}", content).status == 201
    assert wait_until(lambda: all(cluster.get_json(f"/v1/videos/{video_id}").get("replicas") for video_id in video_ids), 120, 1), "a video has no replica"
    return content


def play_video(cluster: Cluster, video_id: str) -> bytes:
    path, port = cluster.get_json(f"/v1/videos/{video_id}")["playback_path"], cluster.http_ports["g0"]
    path = parse_playlist(path, send_request(port, "GET", path).body)[0]
    return b"".join(send_request(port, "GET", segment).body for segment in parse_playlist(path, send_request(port, "GET", path).body))


def check_move(cluster: Cluster) -> None:
    os.environ.update(VODSTORE_CACHE_BYTES="0", VODSTORE_POLICY="full,no-admission,no-extra-copies")
    cluster.create_nodes(NODE_COUNT)
    cluster.set_injection(cluster.storage_nodes, channels=1, shift_ms=2, exp_mean_ms=0.5, bytes_per_second=100e6)
    upload_replicated_videos(cluster, [f"v{index}" for index in range(VIDEO_COUNT)])
    content = upload_replicated_videos(cluster, ["late"])
    cluster.stop_nodes(cluster.storage_nodes)
    for name in cluster.storage_nodes:
        cluster.arguments[name] += ["--storage-cache-bytes", "0"]
    cluster.start_nodes(cluster.storage_nodes)
    first_address = find_lowest_address(cluster, content)
    assert 0.15 < first_address < 0.6, f"the replica is at {first_address}, expected the inner part of the arena"
    deadline, wrong_count = time.monotonic() + 150, 0
    while time.monotonic() < deadline and find_lowest_address(cluster, content) > first_address - 0.05:
        wrong_count += sum(play_video(cluster, "late") != content for _ in range(0 if IS_CONTROL else 20))
    wrong_count += sum(play_video(cluster, "late") != content for _ in range(20))
    address = find_lowest_address(cluster, content)
    check_condition((address > first_address - 0.05) == IS_CONTROL, f"the replica was at {first_address:.2f} of the disk, and is at {address:.2f}")
    check_condition(wrong_count == 0, f"{wrong_count} playbacks had wrong bytes")


def run_schedule(cluster: Cluster) -> None:
    for index in range(NODE_COUNT):
        mount_hard_disk(f"{cluster.directory}/s{index}", DISK_BYTES)
    check_move(cluster)


enter_mount_namespace()
run_main(run_schedule)
