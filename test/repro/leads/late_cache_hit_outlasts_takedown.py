#!/usr/bin/env python3
"""A deleted file must stop within 10 s, also if all gateways die and nginx begins a response from its cache 6.5 s after the delete.
CONTROL=1 keeps the gateways running."""
from proxy_harness import *


def run_schedule(cluster):
    cluster.create_nodes(gateway_count=3)
    cluster.start_proxy()
    cluster.upload_video("film", build_package() | {"a.bin": os.urandom(15_000_000)}, "?public=a.bin")
    link_path = cluster.get_file_link("film", "a.bin")
    assert send_request(cluster.proxy_port, "GET", link_path).status == 200
    assert cluster.call_api("DELETE", "/v1/videos/film").status == 204
    deleted_at = time.monotonic()
    cluster.stop_nodes([] if IS_CONTROL else cluster.gateways)
    time.sleep(6.5)
    connection = http.client.HTTPConnection("127.0.0.1", cluster.proxy_port, timeout=30)
    connection.connect()
    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
    # nginx's socket leaves state 01 (established) when it ends the response, although buffered bytes still arrive.
    established_entry = f":{cluster.proxy_port:04X} 0100007F:{connection.sock.getsockname()[1]:04X} 01 "
    connection.request("GET", link_path)
    response = connection.getresponse()
    assert response.headers["X-Cache"] == "HIT", f"X-Cache is {response.headers['X-Cache']}, expected HIT"
    wait_until(lambda: established_entry not in open("/proc/net/tcp").read(), 20, 0.05)
    seconds = time.monotonic() - deleted_at
    check_condition(seconds < 10, f"nginx ended the response {seconds:.1f} s after the delete")


run_main(run_schedule)
