#!/usr/bin/python3
"""The entry of a mirrored video is deleted through S3, so its other keys stay readable. After a failover and a switch back, the site
rebuilds its catalog. With no write to the ID, its next mirror run, which merges, then ends the remaining keys.

CONTROL=1 omits the rebuild.
"""
import subprocess
import time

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
    expected_keys = list_keys(client, "vod/film/")
    assert len(expected_keys) == 3, f"the prefix has {expected_keys}, expected 3 keys"
    promoted.require_client("site", "promote")
    promoted.run_mirror(former)
    time.sleep(20)  # An estimated merge may repeat the takedowns of the last 15 s.
    promoted.require_client("site", "demote")
    promoted.run_mirror(former)
    former.require_client("site", "promote")
    if not IS_CONTROL:
        former.restore_backup(has_backup=False)
        former.start_other_nodes()
    assert list_keys(client, "vod/film/") == expected_keys, "the keys have ended before the mirror"
    former.run_mirror(promoted)
    listed_keys = list_keys(client, "vod/film/")
    check_condition(listed_keys == expected_keys, f"the prefix has {listed_keys}, expected {expected_keys}")


run_sites(run_schedule)
