#!/usr/bin/env python3
"""A relative URI in a public WebVTT thumbnail track must resolve to its public sprite.
CONTROL=1 requests the sprite through its own file link."""
import os, urllib.parse

from library.checks import IS_CONTROL, check_condition
from library.cluster import Cluster, run_main, send_request
from library.packages import build_package


def run_schedule(cluster: Cluster) -> None:
    cluster.create_nodes()
    files = {**build_package(), "thumbs/sprite.jpg": os.urandom(1000), "thumbs/track.vtt": b"WEBVTT\n\n00:00.000 --> 00:16.000\nsprite.jpg#xywh=0,0,160,90\n"}
    cluster.upload_video("film", files, "?public=thumbs")
    track_path = cluster.get_file_link("film", "thumbs/track.vtt")
    track = send_request(cluster.http_ports["g0"], "GET", track_path)
    assert track.status == 200, f"the track returned {track.status}"
    sprite_path = urllib.parse.urljoin(track_path, track.body.decode().split()[-1]).split("#")[0]
    response = send_request(cluster.http_ports["g0"], "GET", cluster.get_file_link("film", "thumbs/sprite.jpg") if IS_CONTROL else sprite_path)
    check_condition(response.status == 200, f"the public sprite returned {response.status}, expected 200")


run_main(run_schedule)
