#!/usr/bin/env python3
"""The exporter continues from a checkpoint of v0.8.0 (RELEASE_BINARY) without a comparison, so a restore lacks the takedowns that v0.8.0 has not exported.
CONTROL=1 passes --compare to the first export after the upgrade."""
import os, signal

from library.checks import IS_CONTROL, check_condition
from library.packages import build_package
from library.sites import EXPORT_URL, S3Server, Site, Sites, run_sites

VIDEO_IDS = ("absent-file", "before-delete", "in-trash")


def export_videos(site: Site, binary: str, *flags: str) -> None:
    site.tested_binary = binary
    site.require_client("mirror", "--to", EXPORT_URL, *flags)


def upload_with_poster(site: Site, video_id: str) -> dict:
    return site.upload_video(video_id, {**build_package(), "poster.jpg": b"poster"}, "?public=poster.jpg")


def take_down(site: Site, video_id: str) -> None:
    site.require_api("POST", f"/v1/videos/{video_id}/hidden-files", {"patterns": ["poster.jpg"]})
    if video_id != "absent-file":
        site.require_api("POST", f"/v1/videos/{video_id}/withdraw")


def run_schedule(sites: Sites) -> None:
    S3Server()
    old_binary = os.environ["RELEASE_BINARY"]
    source = sites.create_site("source", old_binary)
    for video_id in VIDEO_IDS:
        upload_with_poster(source, video_id)
    export_videos(source, old_binary)
    take_down(source, "absent-file")
    source.upload_video("absent-file", build_package())
    take_down(source, "before-delete")
    for video_id in VIDEO_IDS[1:]:
        source.require_api("DELETE", f"/v1/videos/{video_id}")
    export_videos(source, old_binary)

    source.binary = sites.binary
    for name in source.members + source.controllers + source.storage_nodes + source.gateways:
        source.stop_nodes([name], signal.SIGTERM)
        source.start_nodes([name])
    source.wait_for_rebuild()
    take_down(source, "in-trash")
    export_videos(source, old_binary)  # The upgrade steps replace the command line after the nodes.
    export_videos(source, sites.binary, *["--compare"] * IS_CONTROL)
    source.require_client("mirror", "verify", "--to", EXPORT_URL)

    target = sites.create_site("target")
    target.require_client("import", EXPORT_URL)
    for video_id in VIDEO_IDS:
        expected, actual = ((site.fetch_path(upload_with_poster(site, video_id)["playback_path"]).status, site.call_api("GET", f"/v1/videos/{video_id}/link?type=file&file=poster.jpg").status) for site in (source, target))
        check_condition(actual == expected, f"after an upload of {video_id}, the restored cluster answers the start and the poster's link with {actual}, expected {expected} as on the source")


run_sites(run_schedule)
