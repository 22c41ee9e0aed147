#!/usr/bin/env python3
"""A deleted video must stop within 10 s, also in an open response. A viewer opens a file of 50 MiB through the shipped nginx,
and reads it 12 s after the delete. By default the request is cacheable; MODE=range sends an open range, which is not.
Requires nginx. CONTROL=1 asks the gateway directly."""
import http.client, os, time

from library.checks import IS_CONTROL, check_condition
from library.cluster import Cluster, run_main
from library.nginx import start_proxy
from library.packages import build_package


def run_schedule(cluster: Cluster) -> None:
    cluster.create_nodes()
    start_proxy(cluster)
    record = cluster.upload_video("film", build_package() | {"large.bin": os.urandom(50 << 20)}, "?public=large.bin")
    connection = http.client.HTTPConnection("127.0.0.1", cluster.http_ports["g0"] if IS_CONTROL else cluster.proxy_port, timeout=30)
    connection.request("GET", cluster.start_stream(record["playback_path"]) + "/large.bin", headers={"Range": "bytes=1-"} if os.environ.get("MODE") == "range" else {})
    response, received_bytes = connection.getresponse(), 0
    assert response.status in (200, 206), response.status
    time.sleep(3)
    assert cluster.call_api("DELETE", "/v1/videos/film").status == 204
    time.sleep(12)
    try:
        while chunk := response.read(1 << 20):
            received_bytes += len(chunk)
    except (OSError, http.client.HTTPException):
        pass
    check_condition(received_bytes < 25 << 20, f"{received_bytes} bytes arrived 12 s after the delete, expected only those in socket buffers")


run_main(run_schedule)
