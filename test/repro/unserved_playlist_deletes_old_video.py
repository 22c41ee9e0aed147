#!/usr/bin/env python3
"""The S3 delete of any .m3u8 key, even one that is not served, trashes a package that v0.8.0 (RELEASE_BINARY) has committed with its MPD as the entry.
CONTROL=1 commits after the upgrade."""
import os, signal, subprocess, time

from library.checks import IS_CONTROL, check_condition, log_message
from library.cluster import run_main
from library.s3_cluster import S3Cluster, put_objects

PREFIX = "vod/film/"


def commit_package(cluster: S3Cluster) -> None:
    directory = cluster.directory + "/package"
    os.mkdir(directory)
    subprocess.run(["ffmpeg", "-v", "error", "-f", "lavfi", "-i", "testsrc=d=2:s=64x64:r=5", "-pix_fmt", "yuv420p", "-c:v", "libx264", "-f", "dash", "-hls_playlist", "1", directory + "/film.mpd"], check=True, stdin=subprocess.DEVNULL)
    put_objects(cluster.create_client(), PREFIX, {name: open(f"{directory}/{name}", "rb").read() for name in os.listdir(directory)})
    cluster.commit_prefix(PREFIX, entry="film.mpd")


def run_schedule(cluster: S3Cluster) -> None:
    cluster.binary = os.environ["RELEASE_BINARY"]
    cluster.create_nodes(storage_flags=["--auto-format"])
    cluster.create_bucket()
    if not IS_CONTROL:
        commit_package(cluster)
    cluster.binary = cluster.tested_binary
    for name in cluster.members + cluster.controllers + cluster.storage_nodes + cluster.gateways:
        cluster.stop_nodes([name], signal.SIGTERM)
        cluster.start_nodes([name])
    cluster.wait_for_rebuild()
    time.sleep(3)
    if IS_CONTROL:
        commit_package(cluster)
    log_message("unreferenced files:", cluster.run_client("files", "list", "film").stdout.split())
    cluster.create_client().delete_object(Bucket="media", Key=PREFIX + "media_0.m3u8")
    status = cluster.call_api("GET", "/v1/videos/film").status
    check_condition(status == 200, f"the video's lookup returns {status} after the delete of a playlist that is no entry, expected 200")


run_main(run_schedule, S3Cluster)
