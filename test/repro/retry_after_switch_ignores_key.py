#!/usr/bin/env python3
"""A write takes effect and its response is lost. Its retry with the same Idempotency-Key follows a change of roles, and must get the first result or outcome_unknown.

MODE=demoted retries on the same, demoted site, and MODE=promoted on the promoted standby. CONTROL=1 changes no role."""
import math, os, time

from library.checks import IS_CONTROL, check_condition, run_all_modes
from library.cluster import Response
from library.record_support import call_api
from library.sites import Site, Sites, run_sites

QUERY = "?segment_bytes=8192"


def run_schedule(sites: Sites) -> None:
    primary, standby = sites.create_site("a"), sites.create_site("b")
    primary.upload_random_video("deleted")
    primary.upload_random_video("published")
    primary.require_api("POST", "/v1/videos/published/withdraw")
    primary.run_mirror(standby)
    writes = {"created": ("PUT", "/v1/videos/created" + QUERY, os.urandom(8192), {"If-None-Match": "*"}), "replaced": ("PUT", "/v1/videos/replaced" + QUERY, os.urandom(8192), {}),
              "deleted": ("DELETE", "/v1/videos/deleted", None, {}), "published": ("POST", "/v1/videos/published/publish", None, {})}

    def send_attempt(site: Site, video_id: str, is_retry: bool) -> Response:
        method, path, body, headers = writes[video_id]
        return call_api(site, method, path, body, {**headers, "Idempotency-Key": video_id, **({"Idempotency-Age": str(math.ceil(time.monotonic() - sent_at))} if is_retry else {})})

    def describe_video(site: Site, video_id: str) -> tuple:
        record = site.get_json("/v1/videos/" + video_id)
        return record.get("version"), record.get("availability", {}).get("state")

    sent_at = time.monotonic()
    statuses = {video_id: send_attempt(primary, video_id, False).status for video_id in writes}
    # Another client writes later.
    primary.upload_random_video("replaced")
    primary.upload_random_video("deleted")
    primary.require_api("POST", "/v1/videos/published/withdraw")
    site = primary
    if not IS_CONTROL:
        primary.require_client("site", "demote")
        if os.environ["MODE"] == "promoted":
            primary.run_mirror(standby)
            standby.require_client("site", "promote")
            site = standby
    time.sleep(2)
    for video_id, expected in statuses.items():
        before, response = describe_video(site, video_id), send_attempt(site, video_id, True)
        after = describe_video(site, video_id)
        check_condition(before == after, f"{video_id}: the state is {after} after the retry, expected {before}")
        check_condition(response.status == expected or b"outcome_unknown" in response.body, f"{video_id}: the retry returned {response.status}, expected {expected} or outcome_unknown: {response.body[:120]}")


run_all_modes(["demoted", "promoted"])
run_sites(run_schedule)
