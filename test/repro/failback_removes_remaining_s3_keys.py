#!/usr/bin/python3
"""The entry of a video is deleted through S3, as by an interrupted `aws s3 mv`, so its other keys stay readable. A failover and a
failback follow, with no write to the ID. The mirror returns the site's own delete to it, and the remaining keys end.

CONTROL=1 omits the failback.
"""
import subprocess
from library.s3_cluster import boto3, botocore, list_keys, put_objects
from library.checks import IS_CONTROL, check_condition
from library.packages import build_package
from library.sites import BASE_PORT, run_sites

S3_ADDRESS = f"127.0.0.1:{BASE_PORT + 15}"


def run_schedule(sites) -> None:
    former, promoted = sites.create_site("former", gateway_flags=["--s3-listen", S3_ADDRESS]), sites.create_site("promoted")
    output = subprocess.run([former.binary, "bucket", "keys"], capture_output=True, text=True, check=True, env=former.get_environment()).stdout
    keys = {name: value.strip("'\"") for name, _, value in (word.partition("=") for word in output.split())}
    config = botocore.config.Config(signature_version="s3v4", s3={"addressing_style": "path"})
    client = boto3.client("s3", endpoint_url="http://" + S3_ADDRESS, config=config, aws_access_key_id=keys["AWS_ACCESS_KEY_ID"], aws_secret_access_key=keys["AWS_SECRET_ACCESS_KEY"])
    former.require_api("PUT", "/v1/buckets/media", {"rules": ["vod/{id}/"]})
    put_objects(client, "vod/film/", build_package(("",), 2, 100))
    former.require_api("POST", "/v1/buckets/media/commit", {"prefix": "vod/film/"})
    former.run_mirror(promoted)
    client.delete_object(Bucket="media", Key="vod/film/master.m3u8")
    expected_keys = list_keys(client, "vod/film/")
    assert len(expected_keys) == 3, f"the prefix has {expected_keys}, expected 3 keys"
    promoted.require_client("site", "promote")
    if not IS_CONTROL:
        promoted.run_mirror(former)
    listed_keys = list_keys(client, "vod/film/")
    check_condition(listed_keys == expected_keys, f"the prefix has {listed_keys}, expected {expected_keys}")


run_sites(run_schedule)
