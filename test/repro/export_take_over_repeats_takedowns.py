#!/usr/bin/env python3
"""A promoted standby takes over the export. A repeated restore must not repeat a delete or a hide that a client of the restored cluster has ended.

CONTROL=1 continues the export from the first site."""
import time

from library.checks import IS_CONTROL, check_condition
from library.packages import build_package
from library.sites import EXPORT_URL, S3Server, Site, Sites, run_sites

POSTER = {"patterns": ["poster.jpg"]}


def run_schedule(sites: Sites) -> None:
    S3Server()
    primary, standby, restored = [sites.create_site(name) for name in "abc"]

    def export_and_restore(source: Site, *flags: str) -> None:
        source.require_client("mirror", "--to", EXPORT_URL, *flags)
        restored.require_client("import", EXPORT_URL, "--work-dir", restored.directory + "/work")

    for video_id in ("deleted", "hidden"):
        primary.upload_video(video_id, build_package() | {"poster.jpg": b"poster"}, "?public=poster.jpg")
    primary.run_mirror(standby)
    export_and_restore(primary)
    primary.require_api("DELETE", "/v1/videos/deleted")
    primary.require_api("POST", "/v1/videos/hidden/hidden-files", POSTER)
    primary.run_mirror(standby)
    export_and_restore(primary)
    restored.require_api("POST", "/v1/videos/deleted/undelete")
    restored.require_api("PUT", "/v1/videos/hidden/public-files", POSTER)
    if not IS_CONTROL:
        standby.require_client("site", "promote")
        time.sleep(1)
    export_and_restore(primary if IS_CONTROL else standby, "--take-over")
    for path in ("/v1/videos/deleted", "/v1/videos/hidden/link?type=file&file=poster.jpg"):
        status = restored.call_api("GET", path).status
        check_condition(status == 200, f"{path} returned {status} after the repeated restore, expected 200")


run_sites(run_schedule)
