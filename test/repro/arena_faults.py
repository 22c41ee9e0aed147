#!/usr/bin/env python3
"""Videos and read replicas on disks with an arena must survive power losses, outages, full disks and a damaged arena.
Requires root and loop devices. FILE_SYSTEM is ext4 or xfs. CONTROL=1 uses no arena."""
import fcntl, glob, itertools, json, os, random, re, shutil, signal, struct, subprocess, threading, time
from typing import Callable

from library.checks import IS_CONTROL, check_condition, log_message, run_all_modes, wait_until
from library.cluster import Cluster, Response, run_main, send_request
from library.disks import enter_mount_namespace, set_rotational
from library.packages import parse_playlist

FILE_SYSTEM = os.environ.get("FILE_SYSTEM", "ext4")
NODE_COUNT, DISK_BYTES, SEGMENT_BYTES = 12, (300 if FILE_SYSTEM == "xfs" else 64) << 20, 16384
SHUTDOWN_REQUEST, WITHOUT_LOG_FLUSH = 0x8004587D, 2
contents: dict[str, bytes] = {}
random_source = random.Random(1)


def mount_disk(mount_point: str) -> None:
    subprocess.run(["mount", "-o", "loop,nouuid" if FILE_SYSTEM == "xfs" else "loop", mount_point + ".img", mount_point], check=True)
    set_rotational(mount_point, not IS_CONTROL)


def create_disk(mount_point: str) -> None:
    os.mkdir(mount_point)
    subprocess.run(["truncate", "-s", str(DISK_BYTES), mount_point + ".img"], check=True)
    subprocess.run([*(["mkfs.xfs", "-q"] if FILE_SYSTEM == "xfs" else ["mkfs.ext4", "-q", "-m0", "-b4096", "-N8000"]), mount_point + ".img"], check=True)
    mount_disk(mount_point)


def cut_power(mount_point: str) -> None:
    descriptor = os.open(mount_point, os.O_RDONLY)
    fcntl.ioctl(descriptor, SHUTDOWN_REQUEST, struct.pack("I", WITHOUT_LOG_FLUSH))
    os.close(descriptor)


def remount_disk(mount_point: str) -> None:
    subprocess.run(["umount", mount_point], check=True)
    mount_disk(mount_point)


def upload_video(cluster: Cluster, video_id: str, segment_count: int, segment_bytes: int = SEGMENT_BYTES) -> Response:
    content = random_source.randbytes(segment_count * segment_bytes - random_source.randrange(5000))
    response = cluster.call_api("PUT", f"/v1/videos/{video_id}?segment_bytes={segment_bytes}", content)
    if response.status == 201:
        contents[video_id] = content
    return response


def play_video(cluster: Cluster, video_id: str) -> bytes | None:
    """Returns None if a request fails."""
    paths, port = [cluster.get_json(f"/v1/videos/{video_id}").get("playback_path", "/missing")], cluster.http_ports["g0"]
    for is_playlist in (True, True, False):
        responses = [send_request(port, "GET", path) for path in paths]
        if any(response.status != 200 for response in responses):
            return None
        paths = parse_playlist(paths[0], responses[0].body) if is_playlist else []
    return b"".join(response.body for response in responses)


def sum_metric(cluster: Cluster, names: list[str], suffix: str) -> float:
    texts = [send_request(cluster.http_ports[name], "GET", "/metrics").body.decode() for name in names]
    return sum(float(value) for text in texts for value in re.findall(rf"^vodstore_\w*{suffix}(?:{{.*}})? (\S+)$", text, re.M))


def count_replicated(cluster: Cluster) -> int:
    return sum(bool(cluster.get_json(f"/v1/videos/{video_id}").get("replicas")) for video_id in list(contents))


def check_videos(cluster: Cluster, description: str, allows_missing: bool = False, allows_read_errors: bool = False) -> None:
    wrong = [video_id for video_id, content in contents.items() if play_video(cluster, video_id) != content]
    check_condition(not wrong, f"{description}: {len(wrong)} of {len(contents)} videos do not play {wrong[:3]}")
    corrupt_count = sum_metric(cluster, ["g0"], "corrupt_copies_total")
    check_condition(allows_missing or allows_read_errors or corrupt_count == 0, f"{description}: the gateway has found {corrupt_count} corrupt copies")
    results = {video_id: json.loads(cluster.call_api("POST", f"/v1/videos/{video_id}/verify").body) for video_id in contents}
    damaged = {video_id: result for video_id, result in results.items() if result.get("healthy_fragments") != 12 or not allows_missing and any(copy["state"] != "healthy" for copy in result["copies"])}
    check_condition(not damaged, f"{description}: {len(damaged)} videos have damaged copies {str(list(damaged.items())[:1])[:500]}")
    log_message(f"{count_replicated(cluster)} have replicas, {len(glob.glob(cluster.directory + '/s*/copies/*@*'))} are in arenas,",
                sum_metric(cluster, ["g0"], "replica_objects_total"), "objects came from replicas")


def start_cluster(cluster: Cluster, video_count: int = 60) -> None:
    cluster.create_nodes(NODE_COUNT)
    cluster.set_injection(cluster.storage_nodes, channels=1, shift_ms=2, exp_mean_ms=0.5, bytes_per_second=100e6)
    for index in range(video_count):
        assert upload_video(cluster, f"v{index}", random_source.randrange(4, 40)).status == 201
    assert wait_until(lambda: all(play_video(cluster, video_id) for video_id in list(contents)[:5]) and count_replicated(cluster) > video_count * 0.8, 120, 1), "too few replicas"


def run_under_churn(cluster: Cluster, action: Callable[[], None]) -> None:
    """Uploads, plays and deletes videos during action, so that extents are reused while they are read."""
    stop, wrong = threading.Event(), []

    def replace_videos() -> None:
        while not stop.is_set():
            if upload_video(cluster, f"c{random_source.getrandbits(40)}", random_source.randrange(4, 40)).status != 201:
                time.sleep(0.2)
            elif len(contents) > 70:
                video_id = random_source.choice(list(contents))
                del contents[video_id]
                cluster.call_api("DELETE", f"/v1/videos/{video_id}")

    def play_videos() -> None:
        while not stop.is_set():
            video_id, content = random_source.choice(list(contents.items()))
            if play_video(cluster, video_id) not in (None, content):
                wrong.append(video_id)

    threads = [threading.Thread(target=target, daemon=True) for target in (replace_videos, play_videos)]
    for thread in threads:
        thread.start()
    try:
        action()
    finally:
        stop.set()
        for thread in threads:
            thread.join()
    check_condition(not wrong, f"{len(wrong)} playbacks had wrong bytes")


def wait_for_uploads(cluster: Cluster, description: str) -> None:
    check_condition(wait_until(lambda: upload_video(cluster, f"p{random_source.getrandbits(40)}", 4).status == 201, 40, 1), f"{description}: uploads work")


def check_power_loss(cluster: Cluster) -> None:
    def restart_nodes() -> None:
        assert wait_until(lambda: glob.glob(cluster.directory + "/s*/copies/*-12-*.tmp"), 40, 0.002), "no replica is being written"
        time.sleep(random_source.random() * 0.05)
        cluster.signal_nodes(cluster.storage_nodes, signal.SIGSTOP)
        for name in cluster.storage_nodes:
            cut_power(f"{cluster.directory}/{name}")
        cluster.stop_nodes(cluster.storage_nodes)
        for name in cluster.storage_nodes:
            remount_disk(f"{cluster.directory}/{name}")
        cluster.start_nodes(cluster.storage_nodes)

    start_cluster(cluster)
    for index in range(3):
        run_under_churn(cluster, lambda: (time.sleep(10), restart_nodes()))
        wait_for_uploads(cluster, f"power loss {index}")
        check_videos(cluster, f"power loss {index}")


def check_outage(cluster: Cluster) -> None:
    def interrupt_disks() -> None:
        for name in cluster.storage_nodes[:3]:
            time.sleep(4)
            mount_point = f"{cluster.directory}/{name}"
            cut_power(mount_point)
            assert wait_until(lambda: subprocess.run(["umount", mount_point], capture_output=True).returncode == 0, 40), f"{name} keeps its failed disk busy"
            mount_disk(mount_point)
        time.sleep(15)

    start_cluster(cluster)
    run_under_churn(cluster, interrupt_disks)
    wait_for_uploads(cluster, "outages")
    check_videos(cluster, "outages", allows_read_errors=True)


def check_full_disks(cluster: Cluster) -> None:
    start_cluster(cluster)
    segment_bytes, failure_count = DISK_BYTES // 256, 0
    for index in itertools.count():
        response = upload_video(cluster, f"f{index}", 32, segment_bytes)
        if response.status != 201:
            share = 1.5 * sum(map(len, contents.values())) / NODE_COUNT / shutil.disk_usage(cluster.directory + "/s0").total
            log_message(f"status {response.status} with {share:.3f} of the disks in fragments:", response.body[:300])
            time.sleep(3)
            if (failure_count := failure_count + 1) == 4:
                break
    check_condition(share > 0.75, f"fragments fill {share:.3f} of the disks")
    cluster.stop_nodes(cluster.storage_nodes)
    cluster.start_nodes(cluster.storage_nodes)
    check_videos(cluster, "full disks", allows_missing=True)
    for video_id in [video_id for video_id in contents if video_id[0] == "f"]:
        assert cluster.call_api("DELETE", f"/v1/videos/{video_id}").status == 204
        del contents[video_id]
    wait_for_uploads(cluster, "after deletes")


def check_damaged_arena(cluster: Cluster) -> None:
    start_cluster(cluster)
    list_slabs = lambda name: glob.glob(f"{cluster.directory}/{name}/arena/*")
    shutil.rmtree(f"{cluster.directory}/s0/arena", ignore_errors=True)
    for path in list_slabs("s1"):
        os.truncate(path, 0)
    for path in list_slabs("s2"):
        with open(path, "r+b") as slab:
            slab.write(b"\xff" * min(os.path.getsize(path), 65536))
    cluster.stop_nodes(["s3", "s4"])
    shutil.rmtree(f"{cluster.directory}/s3/arena", ignore_errors=True)
    for _ in range(5):  # These kills interrupt the reservation.
        cluster.start_nodes(["s3"], wait=False)
        wait_until(lambda: glob.glob(f"{cluster.directory}/s3/arena/*.tmp")[50:], 1, 0.0005)
        cluster.stop_nodes(["s3"])
    # The data directory moves to a file system without block addresses.
    mount_point = f"{cluster.directory}/s4"
    subprocess.run(["cp", "-a", mount_point, mount_point + "-copy"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", mount_point], check=True)
    subprocess.run(["cp", "-a", mount_point + "-copy/.", mount_point], check=True)
    cluster.start_nodes(["s3"])
    cluster.start_nodes(["s4"], wait=False)
    time.sleep(5)
    run_under_churn(cluster, lambda: time.sleep(20))
    wait_for_uploads(cluster, "damaged arenas")
    check_videos(cluster, "damaged arenas", allows_missing=True)


def check_upgrade(cluster: Cluster) -> None:
    new_binary, cluster.binary = cluster.binary, os.environ["PREVIOUS_BINARY"]
    os.environ["VODSTORE_EXTRA_COPY_FRACTION"] = "1"
    start_cluster(cluster)
    cluster.binary = new_binary

    def restart_nodes() -> None:
        for name in cluster.storage_nodes + cluster.members + cluster.controllers + cluster.gateways:
            cluster.stop_nodes([name], signal.SIGTERM)
            cluster.start_nodes([name])
            time.sleep(1)
        time.sleep(15)

    run_under_churn(cluster, restart_nodes)
    wait_for_uploads(cluster, "upgrade")
    check_videos(cluster, "upgrade")


MODES = {"power-loss": check_power_loss, "outage": check_outage, "full": check_full_disks, "damage": check_damaged_arena}
if "PREVIOUS_BINARY" in os.environ:
    MODES["upgrade"] = check_upgrade


def run_schedule(cluster: Cluster) -> None:
    os.environ.update(VODSTORE_CACHE_BYTES="0", VODSTORE_POLICY="full,no-admission,no-extra-copies", VODSTORE_TRASH_RETENTION="0s")
    for index in range(NODE_COUNT):
        create_disk(f"{cluster.directory}/s{index}")
    MODES[os.environ["MODE"]](cluster)


run_all_modes(list(MODES))
enter_mount_namespace()
run_main(run_schedule)
