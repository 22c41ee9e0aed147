#!/usr/bin/env python3
"""A cached file's response must complete if each of 3 restarted gateways needs 0.9 s to read the playlists. CONTROL=1 uses one gateway."""
import http.client, os, socket, time

from library.checks import IS_CONTROL, check_condition, log_message
from library.cluster import Cluster, run_main, send_request
from library.nginx import start_proxy
from library.packages import build_package


def read_throttled(port, path):
    """Return X-Cache and the body, which is read at 1 MB/s for the first 7 s."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=30)
    connection.connect()
    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
    connection.request("GET", path)
    response, body = connection.getresponse(), bytearray()
    deadline = time.monotonic() + 7
    try:
        while chunk := response.read(100_000):
            body += chunk
            if time.monotonic() < deadline:
                time.sleep(0.1)
    except (OSError, http.client.HTTPException) as error:
        log_message(repr(error))
    connection.close()
    return response.headers["X-Cache"], body


def run_schedule(cluster: Cluster) -> None:
    cluster.create_nodes(gateway_count=1 if IS_CONTROL else 3)
    start_proxy(cluster)
    content = os.urandom(15_000_000)
    cluster.upload_video("film", build_package([f"r{index}/" for index in range(5)], 4, 1_000_000) | {"extras/a.bin": content}, "?public=extras")
    link_path = cluster.get_file_link("film", "extras/a.bin")
    assert send_request(cluster.proxy_port, "GET", link_path).body == content, "the first download differs from the upload"
    for name in cluster.storage_nodes:
        cluster.run_client("node", "inject", name, "--channels", "4", "--shift-ms", "450").check_returncode()
    time.sleep(9)  # The cache entry expires, and the revalidation renews it for 8 s.
    assert send_request(cluster.proxy_port, "GET", link_path).body == content, "the revalidated download differs from the upload"
    cluster.stop_nodes(cluster.gateways)
    cluster.start_nodes(cluster.gateways)
    cache_status, body = read_throttled(cluster.proxy_port, link_path)
    assert cache_status == "HIT", f"X-Cache is {cache_status}, expected HIT"
    check_condition(body == content, f"received {len(body)} of {len(content)} bytes")


run_main(run_schedule)
