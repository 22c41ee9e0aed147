#!/usr/bin/env python3
"""ffmpeg writes short single files to an impaired gateway, and exits with 0, because they fit in the socket buffers. 3 s later they are
deleted through another gateway, which is acknowledged. The first gateway recovers, reads the files only then, and publishes them.

MODE=cut_off: the gateway reaches no metadata member for about 10 s.
MODE=paused:  the gateway is paused for that time.

CONTROL=1 leaves out the fault.
"""
import os, signal, subprocess, threading, time
from library import delay_proxy
from library.checks import IS_CONTROL, check_condition, run_all_modes, wait_until
from library.cluster import run_main, send_request
from library.s3_cluster import S3Cluster, call_s3

run_all_modes(["cut_off", "paused"])
IS_CONNECTED = threading.Event()


class ProxyClock:
    """Replaces the proxy's delay by a wait for IS_CONNECTED."""
    @staticmethod
    def sleep(_: float) -> None:
        IS_CONNECTED.wait()


def set_fault(cluster: S3Cluster, is_active: bool) -> None:
    if os.environ["MODE"] == "paused":
        cluster.signal_nodes(["g0"], signal.SIGSTOP if is_active else signal.SIGCONT)
    elif is_active:
        IS_CONNECTED.clear()
    else:
        IS_CONNECTED.set()


def run_encoder(cluster: S3Cluster, video_id: str) -> None:
    subprocess.run(["ffmpeg", "-v", "error", "-i", cluster.directory + "/encoded.mp4", "-c", "copy", "-f", "mp4", "-movflags", "frag_keyframe+empty_moov", "-method", "PUT",
                    "-headers", f"Authorization: Bearer {cluster.token}\r\n", f"http://127.0.0.1:{cluster.get_s3_port()}/media/files/{video_id}.mp4"], check=True, timeout=20)


def run_schedule(cluster: S3Cluster) -> None:
    cluster.create_nodes(gateway_count=2)
    IS_CONNECTED.set()
    delay_proxy.time = ProxyClock
    cluster.delay_metadata("g0", 0)
    cluster.create_bucket()
    client = cluster.create_client("g1")
    client.put_object(Bucket="media", Key="files/existing.mp4", Body=cluster.encode_video(20))
    set_fault(cluster, not IS_CONTROL)
    for video_id in ("existing", "first"):
        run_encoder(cluster, video_id)
    time.sleep(3)
    for video_id in ("existing", "first"):
        status, result = call_s3(client.delete_object, Bucket="media", Key=f"files/{video_id}.mp4")
        assert status == 204, f"the delete of {video_id} returned {status}, expected 204: {result}"
    time.sleep(3)
    set_fault(cluster, False)
    for video_id in ("existing", "first"):
        wait_until(lambda: cluster.get_json("/v1/videos/" + video_id, "g1"), 10)
        path = cluster.get_json("/v1/videos/" + video_id, "g1").get("playback_path")
        status = send_request(cluster.http_ports["g1"], "GET", path).status if path else 404
        check_condition(status == 404, f"{video_id}: a start after the delete got {status}, expected 404")


run_main(run_schedule, S3Cluster)
