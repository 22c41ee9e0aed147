#!/usr/bin/env python3
"""Two runs of ffmpeg with -http_persistent write the same prefix, the second and shorter one after the first has exited. The gateway
still reads the first run's requests, so its playlist wins. The commit gets 200, and publishes segments of both encodings.

CONTROL=1 waits between the runs until the gateway has stored the first.
"""
import glob, hashlib, os, subprocess, time
from library.checks import IS_CONTROL, check_condition, wait_until
from library.cluster import run_main
from library.s3_cluster import S3Cluster

SECONDS = int(os.environ.get("SECONDS_OF_VIDEO", 240))


def run_encoder(source_path: str, *output_arguments: str) -> None:
    subprocess.run(["ffmpeg", "-v", "fatal", "-i", source_path, "-c", "copy", "-f", "hls", "-hls_time", "2", "-hls_playlist_type", "vod", *output_arguments], check=True)


def list_digests(cluster: S3Cluster, prefix: str) -> dict[str, str]:
    return {entry["Key"].removeprefix(prefix): entry["ETag"].strip('"') for entry in cluster.create_client().list_objects_v2(Bucket="media", Prefix=prefix).get("Contents", [])}


def run_schedule(cluster: S3Cluster) -> None:
    cluster.create_nodes()
    cluster.create_bucket()
    digests = {}
    for frequency in (440, 880):
        directory = f"{cluster.directory}/{frequency}"
        os.mkdir(directory)
        open(directory + ".mp4", "wb").write(cluster.encode_video(SECONDS if frequency == 440 else 6, frequency))
        run_encoder(directory + ".mp4", directory + "/index.m3u8")
        digests[frequency] = {os.path.basename(path): hashlib.md5(open(path, "rb").read()).hexdigest() for path in glob.glob(directory + "/*")}
    for index in range(3):
        prefix = f"vod/film{index}/"
        for frequency in (440, 880):
            run_encoder(f"{cluster.directory}/{frequency}.mp4", "-http_persistent", "1", "-method", "PUT", "-headers", f"Authorization: Bearer {cluster.token}\r\n",
                        f"http://127.0.0.1:{cluster.get_s3_port()}/media/{prefix}index.m3u8")
            if IS_CONTROL:
                assert wait_until(lambda: list_digests(cluster, prefix).items() >= digests[frequency].items(), 60), "the encoding is not stored after 60 s"
        response = cluster.send_plain_request("PUT", f"/media/{prefix}_COMMIT", b"")
        stored = list_digests(cluster, prefix)
        earlier_keys = [key for key, digest in digests[880].items() if stored.get(key) != digest]
        new_keys = sorted(digests[880].keys() - earlier_keys)
        duration = cluster.get_json(f"/v1/videos/film{index}").get("duration_seconds")
        check_condition(response.status != 200 or not earlier_keys, f"the commit got {response.status} for a video of {duration} s, with {earlier_keys} from the first run and {new_keys} from the second")


run_main(run_schedule, S3Cluster)
