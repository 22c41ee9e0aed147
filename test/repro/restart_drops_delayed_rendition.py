#!/usr/bin/env python3
"""ffmpeg with -http_persistent 1 encodes an fMP4 ladder over an uncommitted earlier encoding, and exits with 0. The gateway stores its
renditions one after another, and is restarted with SIGTERM meanwhile. The commit after the restart must fail or publish only the second encoding.

CONTROL=1 leaves out the restart.
"""
import glob, os, signal, subprocess, time
from library.checks import IS_CONTROL, check_condition
from library.cluster import run_main
from library.s3_cluster import S3Cluster, call_s3

VIDEO_COUNT = 14
LADDER_OPTIONS = ["-c", "copy", "-map", "0:v", "-map", "0:v", "-map", "0:a", "-f", "hls", "-hls_time", "1", "-hls_playlist_type", "vod", "-hls_segment_type", "fmp4",
                  "-master_pl_name", "master.m3u8", "-var_stream_map", "v:0,agroup:a v:1,agroup:a a:0,agroup:a"]


def run_encoder(cluster: S3Cluster, output_directory: str, *options: str) -> None:
    subprocess.run(["ffmpeg", "-v", "error", "-i", cluster.directory + "/encoded.mp4", *LADDER_OPTIONS, *options, output_directory + "/r%v_.m3u8"], check=True)


def run_schedule(cluster: S3Cluster) -> None:
    cluster.create_nodes()
    cluster.create_bucket()
    client, video_ids = cluster.create_client(), [f"video{index}" for index in range(VIDEO_COUNT)]
    url, put_options = f"http://127.0.0.1:{cluster.get_s3_port()}/media/vod/", ["-method", "PUT", "-headers", f"Authorization: Bearer {cluster.token}\r\n"]
    cluster.encode_video(8, 300)
    for video_id in video_ids:
        run_encoder(cluster, url + video_id, *put_options)
    time.sleep(3)
    cluster.encode_video(8, 900, options=["-crf", "35"])
    os.mkdir(cluster.directory + "/expected")
    run_encoder(cluster, cluster.directory + "/expected")
    for index, video_id in enumerate(video_ids):
        run_encoder(cluster, url + video_id, *put_options, "-http_persistent", "1")
        time.sleep(0.1 * index)
        if not IS_CONTROL:
            cluster.stop_nodes(["g0"], signal.SIGTERM)
            cluster.start_nodes(["g0"])
        status = cluster.send_plain_request("PUT", f"/media/vod/{video_id}/_COMMIT").status
        paths = sorted(glob.glob(cluster.directory + "/expected/*.m4s"))
        stale = [os.path.basename(path) for path in paths if call_s3(client.get_object, Bucket="media", Key=f"vod/{video_id}/{os.path.basename(path)}")[1] != open(path, "rb").read()]
        check_condition(status != 200 or not stale, f"{video_id}: the commit got {status} with {len(stale)} of {len(paths)} segments of the first encoding, in the renditions {sorted({name[:2] for name in stale})}")


run_main(run_schedule, S3Cluster)
