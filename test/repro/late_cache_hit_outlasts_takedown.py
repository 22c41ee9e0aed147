#!/usr/bin/env python3
"""A deleted file must stop within 10 s, also if all gateways die and nginx begins a response from its cache as late as it can.
CONTROL=1 keeps the gateways running."""
import http.client, os, socket, time

from library.checks import IS_CONTROL, check_condition, wait_until
from library.cluster import Cluster, run_main, send_request
from library.nginx import start_proxy
from library.packages import build_package


def run_schedule(cluster: Cluster) -> None:
    cluster.create_nodes(gateway_count=3)
    start_proxy(cluster)
    cluster.upload_video("film", build_package() | {"a.bin": os.urandom(15_000_000)}, "?public=a.bin")
    link_path = cluster.get_file_link("film", "a.bin")
    assert send_request(cluster.proxy_port, "GET", link_path).status == 200
    assert cluster.call_api("DELETE", "/v1/videos/film").status == 204
    deleted_at = time.monotonic()
    cluster.stop_nodes([] if IS_CONTROL else cluster.gateways)
    connections, established_entries = [], []
    while time.monotonic() < deleted_at + 10:
        connection = http.client.HTTPConnection("127.0.0.1", cluster.proxy_port, timeout=30)
        connection.connect()
        connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        # nginx's socket leaves state 01 (established) when it ends the response, although buffered bytes still arrive.
        entry = f":{cluster.proxy_port:04X} 0100007F:{connection.sock.getsockname()[1]:04X} 01 "
        connection.request("GET", link_path)
        response = connection.getresponse()
        if response.headers["X-Cache"] != "HIT":
            break
        connections.append((connection, response))
        established_entries.append(entry)
        time.sleep(0.25)
    assert connections, "no response came from the cache"
    wait_until(lambda: not any(entry in open("/proc/net/tcp").read() for entry in established_entries), 20, 0.05)
    seconds = time.monotonic() - deleted_at
    check_condition(seconds < 10, f"nginx ended the last of {len(connections)} responses {seconds:.1f} s after the delete")


run_main(run_schedule)
