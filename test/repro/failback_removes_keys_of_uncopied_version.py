#!/usr/bin/python3
"""A prefix is committed again, and its entry is deleted through S3, as by an interrupted `aws s3 mv`, before the mirror has copied that
version. A failover and a failback follow, with no write to the ID. The site's own delete returns as a second one, and ends the remaining keys.

The standby has the previous version. MODE=mirrored_delete also mirrors the delete before the failover, and MODE=replaced does not.
CONTROL=1 lets the mirror copy the version before the delete.
"""
import os, subprocess
from library.s3_cluster import boto3, botocore, list_keys, put_objects
from library.checks import IS_CONTROL, check_condition, run_all_modes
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
    put_objects(client, "vod/film/", build_package(("",), 2, 100))
    former.require_api("POST", "/v1/buckets/media/commit", {"prefix": "vod/film/"})
    if IS_CONTROL:
        former.run_mirror(promoted)
    client.delete_object(Bucket="media", Key="vod/film/master.m3u8")
    if os.environ["MODE"] == "mirrored_delete":
        former.run_mirror(promoted)
    expected_keys = list_keys(client, "vod/film/")
    assert len(expected_keys) == 3, f"the prefix has {expected_keys}, expected 3 keys"
    promoted.require_client("site", "promote")
    promoted.run_mirror(former)
    listed_keys = list_keys(client, "vod/film/")
    check_condition(listed_keys == expected_keys, f"the prefix has {listed_keys}, expected {expected_keys}")


run_all_modes(["replaced", "mirrored_delete"])
run_sites(run_schedule)
