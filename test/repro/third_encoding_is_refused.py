#!/usr/bin/env python3
"""No fault. ffmpeg encodes one prefix three times through one gateway, each run after the exit of the last: with -http_persistent 1, without it,
and with it. The commit gets 409, although no other client has written.

CONTROL=1 passes -http_persistent 1 to the second run too.
"""
import subprocess
from library.checks import IS_CONTROL, check_condition
from library.cluster import run_main
from library.s3_cluster import S3Cluster


def run_schedule(cluster: S3Cluster) -> None:
    cluster.create_nodes()
    cluster.create_bucket()
    for index in range(3):
        with open(f"{cluster.directory}/source{index}.mp4", "wb") as source:
            source.write(cluster.encode_video(40, 300 + 200 * index))
    for index, is_persistent in enumerate((True, IS_CONTROL, True)):
        subprocess.run(["ffmpeg", "-v", "error", "-i", f"{cluster.directory}/source{index}.mp4", "-c", "copy", "-f", "hls", "-hls_time", "1", "-hls_playlist_type", "vod",
                        "-http_persistent", str(int(is_persistent)), "-method", "PUT", "-headers", f"Authorization: Bearer {cluster.token}\r\n",
                        f"http://127.0.0.1:{cluster.get_s3_port()}/media/vod/film/index.m3u8"], check=True)
    response = cluster.send_plain_request("PUT", "/media/vod/film/_COMMIT")
    check_condition(response.status == 200, f"the commit got {response.status}, expected 200: {response.body[:260]}")


run_main(run_schedule, S3Cluster)
