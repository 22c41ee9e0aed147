#!/usr/bin/env python3
"""ffmpeg's writes wait in a running gateway, because a storage node is down. The gateway's machine then loses power. The files that
name those writes must outlast that, so that the commit fails.

MODE=committed: the earlier encoding is the current version. MODE=mixed: it is uncommitted, and the first half of the new one is stored.
CONTROL=1 kills the gateway without the loss of unsynced writes. Requires root.
"""
import fcntl, os, struct, subprocess, time
from library.checks import IS_CONTROL, check_condition, log_message, run_all_modes, wait_until
from library.cluster import run_main
from library.disks import enter_mount_namespace, mount_ext4_disk, run_system_command
from library.s3_cluster import S3Cluster

EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
PREFIX = "vod/film/"


def drop_unsynced_writes(mount_point: str) -> None:
    assert os.path.ismount(mount_point), f"{mount_point} is no mount point"
    descriptor = os.open(mount_point, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    os.close(descriptor)
    run_system_command("umount", mount_point)
    run_system_command("mount", "-o", "loop", mount_point + ".img", mount_point)


def start_encoder(cluster: S3Cluster) -> subprocess.Popen:
    return subprocess.Popen(["ffmpeg", "-v", "error", "-probesize", "50000", "-f", "mpegts", "-i", "-", "-c", "copy", "-f", "hls", "-hls_time", "4", "-hls_playlist_type", "vod", "-method", "PUT",
                             "-headers", f"Authorization: Bearer {cluster.token}\r\n", f"http://127.0.0.1:{cluster.get_s3_port()}/media/{PREFIX}index.m3u8"], stdin=subprocess.PIPE)


def list_segment_tags(cluster: S3Cluster) -> list[str]:
    return [entry["ETag"] for entry in cluster.create_client().list_objects_v2(Bucket="media", Prefix=PREFIX).get("Contents", []) if entry["Key"].endswith(".ts")]


def run_schedule(cluster: S3Cluster) -> None:
    spool_directory, is_mixed = cluster.get_data_directory("g0"), os.environ["MODE"] == "mixed"
    mount_ext4_disk(spool_directory, 4 << 30)
    cluster.create_nodes()
    cluster.create_bucket()
    first_source, second_source = (cluster.encode_video(24, frequency, "ts") for frequency in (440, 880))
    start_encoder(cluster).communicate(first_source)
    assert wait_until(lambda: len(list_segment_tags(cluster)) == 6, 10), "the first encoding lacks segments"
    if not is_mixed:
        cluster.commit_prefix(PREFIX)
    time.sleep(1)
    first_tags, encoder, sent_bytes = list_segment_tags(cluster), start_encoder(cluster), len(second_source) // 2 * is_mixed
    encoder.stdin.write(second_source[:sent_bytes])
    encoder.stdin.flush()
    time.sleep(2)
    cluster.stop_nodes(["s0"])
    encoder.communicate(second_source[sent_bytes:])
    assert encoder.returncode == 0, f"ffmpeg returned {encoder.returncode}, expected 0"
    time.sleep(2)
    cluster.stop_nodes(["g0"])
    if not IS_CONTROL:
        drop_unsynced_writes(spool_directory)
    cluster.start_nodes(["s0", "g0"])
    time.sleep(5)
    response = cluster.send_plain_request("PUT", f"/media/{PREFIX}_COMMIT", b"")
    log_message("segments:", ["earlier" if tag in first_tags else "new" for tag in list_segment_tags(cluster)])
    check_condition(response.status == 409, f"the commit returned {response.status}, expected 409: {response.body[:300]}")


run_all_modes(["committed", "mixed"])
enter_mount_namespace()
run_main(run_schedule, S3Cluster)
