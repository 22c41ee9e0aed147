#!/usr/bin/env python3
"""A rollback to a version that v0.8.0 (RELEASE_BINARY) has committed keeps the S3 deletions of the later version, so the next commit drops those files.
CONTROL=1 commits the first version after the upgrade."""
import io, os, signal, tarfile, time

from library.checks import IS_CONTROL, check_condition
from library.cluster import run_main
from library.packages import build_package
from library.s3_cluster import S3Cluster, list_keys, put_objects

PREFIX, DELETED_NAME = "vod/film/", "poster.jpg"


def commit_package(cluster: S3Cluster) -> str:
    put_objects(cluster.create_client(), PREFIX, {**build_package(("",), 1), DELETED_NAME: os.urandom(100)})
    cluster.commit_prefix(PREFIX)
    return cluster.get_json("/v1/videos/film")["version"]


def run_schedule(cluster: S3Cluster) -> None:
    cluster.binary = os.environ["RELEASE_BINARY"]
    cluster.create_nodes(storage_flags=["--auto-format"])
    cluster.create_bucket()
    first_version = None if IS_CONTROL else commit_package(cluster)
    cluster.binary = cluster.tested_binary
    for name in cluster.members + cluster.controllers + cluster.storage_nodes + cluster.gateways:
        cluster.stop_nodes([name], signal.SIGTERM)
        cluster.start_nodes([name])
    cluster.wait_for_rebuild()
    time.sleep(3)
    first_version, client = first_version or commit_package(cluster), cluster.create_client()
    expected = list_keys(client, PREFIX)

    commit_package(cluster)
    client.delete_object(Bucket="media", Key=PREFIX + DELETED_NAME)
    assert cluster.call_api("POST", f"/v1/videos/film/versions/{first_version}/rollback").status == 200
    actual = list_keys(client, PREFIX)
    check_condition(actual == expected, f"the keys after the rollback are {actual}, expected {expected}")
    cluster.commit_prefix(PREFIX)
    names = tarfile.open(fileobj=io.BytesIO(cluster.call_api("GET", "/v1/videos/film/source").body)).getnames()
    check_condition(DELETED_NAME in names, f"the video has the files {names} after a commit without a write, expected {DELETED_NAME} among them")


run_main(run_schedule, S3Cluster)
