#!/usr/bin/env python3
"""No fault. In a bucket from `aws s3 mb`, one ffmpeg remuxes a film to film/ with -http_persistent 1. A second ffmpeg writes the single
files existing.mp4 and first.mp4, and exits with 0. Both wait for the end of the unrelated pipeline, where no delete finds them, so the
videos play after their acknowledged S3 deletes. The writes and the commit of a third ffmpeg, to other/, wait as long.

CONTROL=1 leaves out -http_persistent.
"""
import subprocess, time
from library.checks import IS_CONTROL, check_condition, wait_until
from library.cluster import run_main, send_request
from library.s3_cluster import S3Cluster, call_s3

VIDEO_IDS = ("existing", "first")


def start_encoder(cluster: S3Cluster, key: str, *options: str, loop_count: int = 0) -> subprocess.Popen:
    return subprocess.Popen(["ffmpeg", "-v", "error", "-stream_loop", str(loop_count), "-i", cluster.directory + "/encoded.mp4", "-c", "copy", *options, "-method", "PUT",
                             "-headers", f"Authorization: Bearer {cluster.token}\r\n", f"http://127.0.0.1:{cluster.get_s3_port()}/media/{key}"])


def run_schedule(cluster: S3Cluster) -> None:
    cluster.create_nodes()
    client = cluster.create_client()
    client.create_bucket(Bucket="media")
    client.put_object(Bucket="media", Key="existing.mp4", Body=cluster.encode_video(20))
    hls_options = ["-f", "hls", "-hls_time", "4", "-hls_playlist_type", "vod"]
    remux = start_encoder(cluster, "film/index.m3u8", *hls_options, *([] if IS_CONTROL else ["-http_persistent", "1"]), loop_count=179)
    cluster.cleanup_functions.append(remux.kill)
    time.sleep(1.5)
    for video_id in VIDEO_IDS:
        assert start_encoder(cluster, video_id + ".mp4", "-f", "mp4", "-movflags", "frag_keyframe+empty_moov").wait() == 0
    assert start_encoder(cluster, "other/index.m3u8", *hls_options).wait() == 0
    time.sleep(5)
    for video_id in VIDEO_IDS:
        status, result = call_s3(client.delete_object, Bucket="media", Key=video_id + ".mp4")
        assert status == 204, f"the delete of {video_id} returned {status}, expected 204: {result}"
    started_at = time.monotonic()
    status = cluster.send_plain_request("PUT", "/media/other/_COMMIT").status
    elapsed_seconds = time.monotonic() - started_at
    check_condition(status == 200 and elapsed_seconds < 10, f"the commit of other/ got {status} after {elapsed_seconds:.1f} s, expected 200 within 10 s")
    remux.wait()
    cluster.send_plain_request("PUT", "/media/film/_COMMIT", timeout=200)
    for video_id in VIDEO_IDS:
        wait_until(lambda: cluster.get_json("/v1/videos/" + video_id), 4)
        path = cluster.get_json("/v1/videos/" + video_id).get("playback_path")
        status = send_request(cluster.http_ports["g0"], "GET", path).status if path else 404
        check_condition(status == 404, f"{video_id}: a start after the delete got {status}, expected 404")


run_main(run_schedule, S3Cluster)
