#!/usr/bin/env python3
"""In a cluster of over 56 nodes, starts without a metadata majority get 503 once a third of the nodes has been drained and undrained (C54).

All 72 storage nodes are active and answer, and one of three members runs. CONTROL=1 omits the drain and undrain.
The script uses 300 ports from BASE_PORT.
"""
import collections, time

from library.large_cluster import LargeCluster
from library.checks import IS_CONTROL, check_condition, wait_until
from library.cluster import run_main, send_request


def list_states(cluster: LargeCluster) -> dict[str, str]:
    return {node["name"]: node["state"] for node in cluster.get_json("/v1/nodes").get("nodes", [])}


def run_schedule(cluster: LargeCluster) -> None:
    cluster.create_large_cluster(72, member_count=3)
    if not IS_CONTROL:
        names = cluster.storage_nodes[::3]
        for name in names:
            assert cluster.call_api("POST", f"/v1/nodes/{name}/drain").status == 202
        assert wait_until(lambda: collections.Counter(list_states(cluster).values())["drained"] == len(names), 90, 1), "the nodes are not drained after 90 s"
        for name in names:
            assert cluster.call_api("DELETE", f"/v1/nodes/{name}/drain").status == 204
    assert wait_until(lambda: all(list_states(cluster).get(name) == "up" for name in cluster.storage_nodes), 30, 1), "not all nodes are up"
    time.sleep(30)
    paths = [cluster.upload_random_video(f"v{index}", segment_count=1)["playback_path"] for index in range(60)]
    time.sleep(3)
    cluster.stop_nodes(["m1", "m2"])
    time.sleep(15)
    responses = [send_request(cluster.http_ports["g0"], "GET", path) for path in paths]
    failures = [response for response in responses if response.status != 200]
    check_condition(not failures, f"{len(failures)} of {len(paths)} starts failed with one running member and 72 of 72 storage nodes, expected 0 "
                                  f"{[(response.status, response.body[-260:]) for response in failures[:1]] or ''}")


run_main(run_schedule, LargeCluster)
