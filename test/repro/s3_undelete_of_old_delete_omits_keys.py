#!/usr/bin/env python3
"""v0.8.0 (RELEASE_BINARY) deletes all S3 keys of a video in order. An undelete after the upgrade must restore them.
CONTROL=1 deletes them after the upgrade."""
import os, signal, time

from library.checks import IS_CONTROL, check_condition
from library.cluster import run_main
from library.packages import build_package
from library.s3_cluster import S3Cluster, list_keys, put_objects

PREFIX = "vod/film/"


def delete_keys(cluster: S3Cluster, keys: list[str]) -> None:
    client = cluster.create_client()
    for key in keys:
        client.delete_object(Bucket="media", Key=key)


def run_schedule(cluster: S3Cluster) -> None:
    cluster.binary = os.environ["RELEASE_BINARY"]
    cluster.create_nodes(storage_flags=["--auto-format"])
    cluster.create_bucket()
    put_objects(cluster.create_client(), PREFIX, {**build_package(("",), 2), "artwork.jpg": os.urandom(100)})
    cluster.commit_prefix(PREFIX)
    expected = list_keys(cluster.create_client(), PREFIX)
    delete_keys(cluster, [] if IS_CONTROL else expected)
    cluster.binary = cluster.tested_binary
    for name in cluster.members + cluster.controllers + cluster.storage_nodes + cluster.gateways:
        cluster.stop_nodes([name], signal.SIGTERM)
        cluster.start_nodes([name])
    cluster.wait_for_rebuild()
    time.sleep(3)
    delete_keys(cluster, expected if IS_CONTROL else [])

    response = cluster.call_api("POST", "/v1/videos/film/undelete")
    assert response.status == 200, f"the undelete returned {response.status}: {response.body}"
    actual = list_keys(cluster.create_client(), PREFIX)
    check_condition(actual == expected, f"the keys after the undelete are {actual}, expected {expected}")


run_main(run_schedule, S3Cluster)
