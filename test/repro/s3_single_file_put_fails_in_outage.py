#!/usr/bin/env python3
"""ffmpeg's PUT of a single file must outlast an outage of 75 s, because ffmpeg does not see its failure.
MODE=metadata stops the only member, and MODE=storage one of 12 storage nodes. CONTROL=1 shortens the outage to 5 s."""
import os, subprocess, time

from library.checks import IS_CONTROL, check_condition, run_all_modes, wait_until
from library.cluster import run_main
from library.s3_cluster import S3Cluster, call_s3

KEY = "files/pilot.mp4"


def run_schedule(cluster: S3Cluster) -> None:
    cluster.create_nodes()
    cluster.create_bucket()
    client, names = cluster.create_client(), ["m0" if os.environ["MODE"] == "metadata" else "s3"]
    cluster.stop_nodes(names)
    subprocess.run(["ffmpeg", "-v", "error", "-f", "lavfi", "-i", "testsrc=d=4:s=160x90:r=25", "-c:v", "libx264", "-g", "25", "-pix_fmt", "yuv420p",
                    "-f", "mp4", "-movflags", "frag_keyframe+empty_moov", "-method", "PUT", "-headers", f"Authorization: Bearer {cluster.token}\r\n",
                    f"http://127.0.0.1:{cluster.get_s3_port()}/media/{KEY}"], check=True, timeout=60)
    time.sleep(5 if IS_CONTROL else 75)
    cluster.start_nodes(names)
    is_stored = wait_until(lambda: call_s3(client.head_object, Bucket="media", Key=KEY)[0] == 200, 50, interval=1)
    check_condition(is_stored, f"{KEY} is {'stored' if is_stored else 'absent'} after the outage, expected stored")


run_all_modes(["metadata", "storage"])
run_main(run_schedule, S3Cluster)
