#!/usr/bin/python3
"""A standby has the takedown of a video, but not its bytes, and is promoted. A plain upload inherits that takedown.

embargoed: a restore from an earlier export of a video with public files overwrites the embargo.
withdrawn: a delete before the upload ends the withdrawal.

CONTROL=1 lets the standby copy the videos.
"""
import time

from library.checks import IS_CONTROL, check_condition
from library.packages import build_package
from library.sites import EXPORT_URL, S3Server, Sites, run_sites


def run_schedule(sites: Sites) -> None:
    S3Server()
    primary, standby = sites.create_site("primary"), sites.create_site("standby")
    primary.run_mirror(standby)
    primary.upload_video("embargoed", {**build_package(segment_count=1), "poster.jpg": b"poster"}, "?public=poster.jpg")
    primary.require_client("mirror", "--to", EXPORT_URL)
    primary.require_api("PUT", "/v1/videos/embargoed/availability", {"from": "2040-01-01T00:00:00Z"})
    for video_id in ("withdrawn", "plain"):
        primary.upload_video(video_id, build_package(segment_count=1))
        primary.require_api("POST", f"/v1/videos/{video_id}/withdraw")
    if IS_CONTROL:
        primary.run_mirror(standby)
    else:  # With 11 storage nodes the standby stores takedowns, but no copy.
        standby.stop_nodes(["s0"])
        time.sleep(3)
        primary.start_client("mirror", *primary.list_mirror_arguments(standby))
        time.sleep(10)
        primary.stop_client("mirror")
        standby.start_nodes(["s0"])
        time.sleep(3)
        assert not standby.list_ids(), "the standby has a video, expected none"
    standby.require_client("site", "promote")
    standby.require_client("import", EXPORT_URL)
    standby.require_api("DELETE", "/v1/videos/withdrawn")
    for video_id in ("withdrawn", "plain"):
        standby.upload_video(video_id, build_package(segment_count=1))
    statuses = {video_id: standby.fetch_path(standby.require_api("GET", "/v1/videos/" + video_id)["playback_path"]).status for video_id in ("plain", "embargoed", "withdrawn")}
    assert statuses.pop("plain") == 403, "the takedowns have not reached the standby"
    for video_id, status in statuses.items():
        check_condition(status == 403, f"{video_id}: a start got {status}, expected 403")


run_sites(run_schedule)
