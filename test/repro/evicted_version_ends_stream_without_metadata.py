#!/usr/bin/python3
"""While no metadata member answers, a running stream gets 503 if the gateway has evicted its manifest.

A viewer pauses a 2-hour ladder while other viewers start 64 others. The only member is killed, and the viewer resumes. The gateway still
has the video's record for starts, but a stream looks it up under another cache key. CONTROL=1 starts only 8 other films.
"""
import concurrent.futures, time

from library.films import build_film
from library.checks import IS_CONTROL, check_condition, log_message
from library.cluster import Cluster, run_main, send_request

FILM_COUNT = 8 if IS_CONTROL else 64


def run_schedule(cluster: Cluster) -> None:
    cluster.create_nodes()
    archive, files = build_film(1800, 100)
    with concurrent.futures.ThreadPoolExecutor(3) as executor:
        films = list(executor.map(lambda index: cluster.upload_video(f"film{index}", archive), range(FILM_COUNT)))
    record, port = cluster.upload_video("video", archive), cluster.http_ports["g0"]
    time.sleep(3)
    paths = cluster.open_stream(record["playback_path"])
    assert send_request(port, "GET", paths[0]).status == 200, "the first segment failed"
    time.sleep(2)
    for film in films:
        cluster.start_stream(film["playback_path"])
    cluster.stop_nodes(cluster.members)
    time.sleep(3)
    responses = []
    for _ in range(10):
        responses.append(send_request(port, "GET", paths[1]))
        time.sleep(1)
    log_message("the stream's next segment:", [response.status for response in responses], responses[-1].body[:400] if responses[-1].status != 200 else "")
    log_message("a new start of the same video:", send_request(port, "GET", record["playback_path"]).status)
    expected = files["video_2160p/segment_2160p_00001.ts"]
    success_count = sum(response.body == expected for response in responses)
    check_condition(success_count == len(responses), f"{success_count} of {len(responses)} requests of the running stream succeeded, expected all")


run_main(run_schedule)
