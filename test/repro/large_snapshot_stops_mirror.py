#!/usr/bin/env python3
"""One video whose snapshot exceeds 48 KiB stops the mirror for good, so the standby misses every later takedown and upload.

MODE=hides hides 2,000 thumbnails in one request, MODE=public_files publishes them, and MODE=versions uploads one ID 700 times.
MODE=patterns gives each of 36 versions 480 KB of other patterns, which exceed one request and one transaction.
The control uses a tenth of each count.
"""
import os, time

from library.checks import IS_CONTROL, check_condition, log_message, run_all_modes, wait_until
from library.packages import build_package
from library.sites import Site, Sites, run_sites

DIVISOR = 10 if IS_CONTROL else 1


def enlarge_snapshot(primary: Site, thumbnails: list[str]) -> None:
    selected = {"patterns": thumbnails[:len(thumbnails) // 2 // DIVISOR]}
    if os.environ["MODE"] == "hides":
        primary.require_api("POST", "/v1/videos/film/hidden-files", selected)
    elif os.environ["MODE"] == "public_files":
        primary.require_api("PUT", "/v1/videos/film/public-files", selected)
    elif os.environ["MODE"] == "patterns":
        for _ in range(36 // DIVISOR):
            directory = "/".join(os.urandom(31).hex() for _ in range(3))
            paths = [f"{directory}/{index:05}.jpg" for index in range(2400)]
            primary.upload_video("film", {**build_package(), **dict.fromkeys(paths, b"image")})
            primary.require_api("PUT", "/v1/videos/film/public-files", {"patterns": paths})
    else:
        for _ in range(700 // DIVISOR):
            primary.upload_random_video("film", segment_count=1, segment_bytes=1024)


def run_schedule(sites: Sites) -> None:
    primary, standby = sites.create_site("primary"), sites.create_site("standby")
    thumbnails = [f"thumbnails/thumbnail_{index:05}.jpg" for index in range(4000)]
    primary.upload_video("film", {**build_package(), **dict.fromkeys(thumbnails, b"image")}, "?public=thumbnails" if os.environ["MODE"] == "hides" else "")
    playback_path = primary.upload_random_video("other")["playback_path"]
    arguments = [*primary.list_mirror_arguments(standby), "--follow"]
    mirror = primary.start_client("mirror", *arguments)
    assert wait_until(lambda: standby.list_ids() == ["film", "other"] and standby.fetch_path(playback_path).status == 200, 60), "the standby lacks the videos after 60 s"

    enlarge_snapshot(primary, thumbnails)
    time.sleep(3)
    primary.require_api("DELETE", "/v1/videos/other")
    primary.upload_random_video("later")
    for description in ("the running mirror", "a restarted mirror"):
        wait_until(lambda: standby.list_ids() == ["film", "later"], 20)
        log_message(f"the mirror's exit status is {mirror.poll()}: {primary.read_log('mirror').splitlines()[-1]}")
        status = standby.fetch_path(playback_path).status
        check_condition(status == 404, f"with {description}, a start of the deleted video on the standby returned {status}, expected 404")
        check_condition("later" in standby.list_ids(), f"with {description}, the standby has {standby.list_ids()}, expected the later upload")
        primary.stop_client("mirror")
        mirror = primary.start_client("mirror", *arguments)
    primary.stop_client("mirror")
    primary.run_client(*primary.list_mirror_arguments(standby), timeout=300)
    expected, mirrored = (site.require_api("GET", "/v1/videos/film/public-files")["patterns"] for site in (primary, standby))
    check_condition(mirrored == expected, f"the standby has {len(mirrored)} public patterns, expected the primary's {len(expected)} with equal paths")
    primary.require_api("DELETE", "/v1/videos/film")
    primary.run_client(*primary.list_mirror_arguments(standby))
    check_condition("film" not in standby.list_ids(), "the standby has the large video, expected its delete")


run_all_modes(["hides", "public_files", "patterns", "versions"])
run_sites(run_schedule)
