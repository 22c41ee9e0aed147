#!/usr/bin/env python3
"""A DELETE that names a retained version in an unknown query parameter must not delete the current version, and a link
must not ignore not_before. CONTROL=1 uses the documented path and no not_before."""
from library.checks import IS_CONTROL, check_condition
from library.cluster import Cluster, run_main, send_request
from library.packages import build_package


def run_schedule(cluster: Cluster) -> None:
    cluster.create_nodes()
    retained_version = cluster.upload_video("film", build_package())["version"]
    cluster.upload_video("film", build_package())
    if not IS_CONTROL:
        path = cluster.get_json("/v1/videos/film/link?not_before=2099-01-01T00:00:00Z").get("path")
        status = send_request(cluster.http_ports["g0"], "GET", path).status if path else None
        check_condition(status != 200, f"a link with not_before in 2099 returned {status}, expected a refusal")
    path = f"/v1/videos/film/versions/{retained_version}" if IS_CONTROL else f"/v1/videos/film?versionId={retained_version}"
    delete_status = cluster.call_api("DELETE", path).status
    status = cluster.call_api("GET", "/v1/videos/film").status
    check_condition(status == 200, f"DELETE {path} returned {delete_status}; the current version returned {status}, expected 200")


run_main(run_schedule)
