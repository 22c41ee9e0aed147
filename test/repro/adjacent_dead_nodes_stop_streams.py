#!/usr/bin/env python3
"""Running streams must survive an outage of all metadata. 5 of 72 storage nodes, whose IDs are adjacent on the ring of witnesses, die
before the uploads, so they hold no fragment. Then the metadata member stops. All 24 streams must still play 15 s later. CONTROL=1 kills 4 nodes."""
import re, time

from library.checks import IS_CONTROL, check_condition
from library.cluster import Cluster, run_main, send_request
from library.packages import build_package


def run_schedule(cluster: Cluster) -> None:
    cluster.create_nodes(storage_count=72)
    files, port = build_package(("r0/",)), cluster.http_ports["g0"]
    # The order of registration varies, and a node's ID determines its position on the ring.
    names = sorted(cluster.storage_nodes, key=lambda name: int(re.search(r'"node_id":(\d+)', cluster.read_log(name))[1]))
    cluster.stop_nodes([names[node_id - 1] for node_id in (31, 55, 21, 3, 71)[:4 if IS_CONTROL else 5]])
    time.sleep(5)
    streams = [cluster.start_stream(cluster.upload_video(f"film-{index}", files)["playback_path"]) for index in range(24)]
    assert all(send_request(port, "GET", stream + "/r0/0.ts").status == 200 for stream in streams)
    time.sleep(10)
    cluster.stop_nodes(cluster.members)
    time.sleep(15)
    responses = [send_request(port, "GET", stream + "/r0/1.ts") for stream in streams]
    served_count = sum(response.body == files["r0/1.ts"] for response in responses)
    check_condition(served_count == 24, f"{served_count} of 24 streams play: {[response.body for response in responses if response.status != 200][:1]}")


run_main(run_schedule)
