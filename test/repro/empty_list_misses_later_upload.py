#!/usr/bin/env python3
"""An empty list of public files hides them in later uploads too, also if the version was unreadable when the list was set.
CONTROL=1 keeps the version readable."""
from library.checks import IS_CONTROL, check_condition, wait_until
from library.cluster import Cluster, run_main, send_request
from library.packages import build_archive, build_package


def run_schedule(cluster: Cluster) -> None:
    cluster.create_nodes()
    cluster.upload_video("film", {**build_package(), "poster.jpg": b"poster"}, "?public=poster.jpg")
    stopped_names = [] if IS_CONTROL else cluster.storage_nodes[:5]
    cluster.stop_nodes(stopped_names + cluster.gateways)  # The restart empties the gateway's cache.
    cluster.start_nodes(cluster.gateways)
    response = cluster.call_api("PUT", "/v1/videos/film/public-files", {"patterns": []})
    assert response.status == 204, f"the empty list returned {response.status}: {response.body}"
    cluster.start_nodes(stopped_names)
    archive = build_archive({**build_package(), "poster.jpg": b"poster"})
    assert wait_until(lambda: cluster.call_api("PUT", "/v1/videos/film?public=poster.jpg", archive).status == 201, 30), "no upload succeeds"
    stream_prefix = cluster.start_stream(cluster.get_json("/v1/videos/film")["playback_path"])
    status = send_request(cluster.http_ports["g0"], "GET", stream_prefix + "/poster.jpg").status
    check_condition(status == 403, f"poster.jpg has status {status}, expected 403")


run_main(run_schedule)
