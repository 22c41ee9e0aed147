#!/usr/bin/python3
"""The entry of a video is deleted through S3, so its other keys remain. After a failover, the ID is deleted again on the promoted site,
which must end them, and is uploaded anew. After the failback, the former primary still returns the deleted video's objects.

CONTROL=1 omits the upload.
"""
import subprocess
from library.s3_cluster import boto3, botocore, list_keys, put_objects
from library.checks import IS_CONTROL, check_condition
from library.packages import build_package
from library.sites import BASE_PORT, Sites, run_sites

S3_ADDRESS = f"127.0.0.1:{BASE_PORT + 15}"


def run_schedule(sites: Sites) -> None:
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
    former.run_mirror(promoted)
    promoted.require_client("site", "promote")
    promoted.require_client("delete", "film")
    if not IS_CONTROL:
        promoted.upload_random_video("film")
    promoted.run_mirror(former)
    listed_keys = list_keys(client, "vod/film/")
    sizes = [len(client.get_object(Bucket="media", Key=key)["Body"].read()) for key in listed_keys]
    check_condition(not listed_keys, f"the prefix has {listed_keys} with sizes {sizes}, expected no key")


run_sites(run_schedule)
