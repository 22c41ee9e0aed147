#!/usr/bin/env python3
"""A file is hidden and its video deleted before the first export. A restored cluster must keep the hide and the record of the delete.

CONTROL=1 begins the export earlier. MODE=rebuild begins it earlier too, and rebuilds the catalog between the writes and the next run."""
import os

from library.checks import IS_CONTROL, check_condition, run_all_modes
from library.packages import build_package
from library.sites import EXPORT_URL, S3Server, Sites, run_sites


def run_schedule(sites: Sites) -> None:
    S3Server()
    source, restored, is_rebuilt = sites.create_site("a"), sites.create_site("b"), os.environ["MODE"] == "rebuild"
    files = build_package() | {"poster.jpg": b"poster"}
    source.upload_random_video("other")
    if IS_CONTROL or is_rebuilt:
        source.require_client("mirror", "--to", EXPORT_URL)
    source.upload_video("film", files, "?public=poster.jpg")
    source.require_api("POST", "/v1/videos/film/hidden-files", {"patterns": ["poster.jpg"]})
    source.require_api("DELETE", "/v1/videos/film")
    if is_rebuilt and not IS_CONTROL:
        source.run_live_rebuild()
    source.require_client("mirror", "--to", EXPORT_URL)
    source.require_client("mirror", "--to", EXPORT_URL, "--compare")
    restored.require_client("import", EXPORT_URL, "--work-dir", restored.directory + "/work")
    for site in (source, restored):
        check_condition(b'"deleted":true' in site.call_api("GET", "/v1/videos/film").body, f"site {site.name} is expected to know the delete")
        site.upload_video("film", files, "?public=poster.jpg")
        status = site.call_api("GET", "/v1/videos/film/link?type=file&file=poster.jpg").status
        check_condition(status == 404, f"site {site.name} returned {status} for the hidden file of a later upload, expected 404")


run_all_modes(["first", "rebuild"])
run_sites(run_schedule)
