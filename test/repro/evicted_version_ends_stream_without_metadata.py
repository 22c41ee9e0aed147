#!/usr/bin/python3
"""While no metadata member answers, a running stream gets 503 if the gateway has evicted its manifest.

A viewer pauses a 2-hour ladder while other viewers start 64 others. The only member is killed, and the viewer resumes.
CONTROL=1 starts only 8 other films.
"""
import concurrent.futures, time

from library.films import build_film
from library.checks import IS_CONTROL, check_condition, log_message
from library.cluster import Cluster, run_main, send_request

FILM_COUNT = 8 if IS_CONTROL else 64
MANIFEST_READS = "vodstore_gateway_manifest_reads_total"


def run_schedule(cluster: Cluster) -> None:
    cluster.create_nodes(gateway_flags=["--memory-bytes", "192MiB"])  # It holds about 45 such manifests.
    archive, files = build_film(1800, 100)
    with concurrent.futures.ThreadPoolExecutor(3) as executor:
        films = list(executor.map(lambda index: cluster.upload_video(f"film{index}", archive), range(FILM_COUNT)))
    record, port = cluster.upload_video("video", archive), cluster.http_ports["g0"]
    time.sleep(3)
    paths = cluster.open_stream(record["playback_path"])
    assert send_request(port, "GET", paths[0]).status == 200, "the first segment failed"
    time.sleep(32)  # The version no longer counts as in use.
    for film in films:
        cluster.start_stream(film["playback_path"])
    cluster.stop_nodes(cluster.members)
    time.sleep(3)
    responses, read_count = [], cluster.get_metrics("g0")[MANIFEST_READS]
    for _ in range(10):
        responses.append(send_request(port, "GET", paths[1]))
        time.sleep(1)
    log_message("the stream's next segment:", [response.status for response in responses], responses[-1].body[:400] if responses[-1].status != 200 else "")
    is_reread = cluster.get_metrics("g0")[MANIFEST_READS] > read_count
    assert IS_CONTROL or is_reread or responses[0].status != 200, "the stream's manifest was not evicted"
    log_message("a new start of the same video:", send_request(port, "GET", record["playback_path"]).status)
    expected = files["video_2160p/segment_2160p_00001.ts"]
    success_count = sum(response.body == expected for response in responses)
    check_condition(success_count == len(responses), f"{success_count} of {len(responses)} requests of the running stream succeeded, expected all")


run_main(run_schedule)
