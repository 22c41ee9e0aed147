#!/usr/bin/env python3
"""ffmpeg writes a single file while one of 12 storage nodes is down, and exits with 0. The node returns after 20 s. A later write of the
video is acknowledged, and ffmpeg's earlier file then replaces it, although docs/s3.md says that it waits "unless its video is written meanwhile".

upload:   `vodstore upload` of another file, once the node has returned.
rollback: `vodstore rollback` during the outage.

CONTROL=1 leaves out the outage.
"""
import subprocess, time
from library.checks import IS_CONTROL, check_condition
from library.cluster import run_main
from library.s3_cluster import S3Cluster

UPLOAD_IDS = [f"upload{index}" for index in range(4)]


def run_encoder(cluster: S3Cluster, video_id: str) -> None:
    subprocess.run(["ffmpeg", "-v", "error", "-i", cluster.directory + "/encoded.mp4", "-c", "copy", "-f", "mp4", "-movflags", "frag_keyframe+empty_moov", "-method", "PUT",
                    "-headers", f"Authorization: Bearer {cluster.token}\r\n", f"http://127.0.0.1:{cluster.get_s3_port()}/media/files/{video_id}.mp4"], check=True)


def get_version(cluster: S3Cluster, video_id: str) -> str | None:
    return cluster.get_json("/v1/videos/" + video_id).get("version")


def run_schedule(cluster: S3Cluster) -> None:
    cluster.create_nodes()
    cluster.create_bucket()
    client = cluster.create_client()
    for frequency in (300, 400):
        client.put_object(Bucket="media", Key="files/rollback.mp4", Body=cluster.encode_video(frequency=frequency))
    with open(cluster.directory + "/correction.mp4", "wb") as correction:
        correction.write(cluster.encode_video(frequency=500))
    cluster.encode_video(frequency=600)
    if not IS_CONTROL:
        cluster.stop_nodes(["s0"])
    for video_id in ["rollback", *UPLOAD_IDS]:
        run_encoder(cluster, video_id)
    time.sleep(20)
    assert cluster.run_client("rollback", "rollback").returncode == 0
    expected_versions = {"rollback": get_version(cluster, "rollback")}
    if not IS_CONTROL:
        cluster.start_nodes(["s0"])
    for video_id in UPLOAD_IDS:
        result = cluster.run_client("upload", video_id, cluster.directory + "/correction.mp4")
        assert result.returncode == 0, result.stderr
        expected_versions[video_id] = get_version(cluster, video_id)
    time.sleep(35)
    for video_id, expected in expected_versions.items():
        actual = get_version(cluster, video_id)
        check_condition(actual == expected, f"{video_id}: the current version is {actual}, expected {expected}, that of the last acknowledged write")


run_main(run_schedule, S3Cluster)
