#!/usr/bin/env python3
"""A site is demoted during the last chunk of a resumable upload, and the switch is then cancelled. The acknowledged bytes must remain.

CONTROL=1 demotes the site before that chunk begins."""
import base64, time, urllib.parse
from typing import Iterator

from library.checks import IS_CONTROL, check_condition, log_message
from library.packages import build_archive, build_package
from library.record_support import call_api
from library.sites import Sites, run_sites

TUS_HEADERS = {"Tus-Resumable": "1.0.0", "Content-Type": "application/offset+octet-stream"}


def run_schedule(sites: Sites) -> None:
    primary, standby = sites.create_site("a"), sites.create_site("b")
    primary.run_mirror(standby)
    body = build_archive(build_package(segment_bytes=1 << 20))
    offset = len(body) - 1000
    created = call_api(primary, "POST", "/v1/uploads/", headers={"Tus-Resumable": "1.0.0", "Upload-Length": str(len(body)), "Upload-Metadata": "id " + base64.b64encode(b"film").decode()})
    assert created.status == 201, created
    path = urllib.parse.urlsplit(created.headers["Location"]).path
    assert call_api(primary, "PATCH", path, body[:offset], {**TUS_HEADERS, "Upload-Offset": "0"}).status == 204

    def send_last_chunk() -> Iterator[bytes]:
        yield body[offset:-500]
        primary.require_client("site", "demote")
        time.sleep(2)
        yield body[-500:]

    if IS_CONTROL:
        primary.require_client("site", "demote")
        time.sleep(2)
    response = call_api(primary, "PATCH", path, body[offset:] if IS_CONTROL else send_last_chunk(), {**TUS_HEADERS, "Upload-Offset": str(offset), "Content-Length": str(len(body) - offset)})
    log_message("the last chunk returned", response.status, response.body)
    primary.require_client("site", "promote")
    time.sleep(2)
    response = call_api(primary, "HEAD", path, headers=TUS_HEADERS)
    stored_bytes = int(response.headers.get("Upload-Offset", 0))
    check_condition(stored_bytes >= offset, f"HEAD returned {response.status} with offset {stored_bytes}, expected at least {offset}")
    if stored_bytes >= offset:
        response = call_api(primary, "PATCH", path, body[stored_bytes:], {**TUS_HEADERS, "Upload-Offset": str(stored_bytes)})
        check_condition(response.status == 204 and primary.call_api("GET", "/v1/videos/film/source").body == body, f"the resumed upload returned {response.status}, expected 204 and identical bytes")


run_sites(run_schedule)
