#!/usr/bin/python3
"""The primary replaces a mirrored video, purges the old version and deletes the video. A failover and a failback follow, with no write to
the ID. An undelete on the former primary then restores the new version as withdrawn, although no client has withdrawn it and no conflict is logged.

CONTROL=1 omits the purge.
"""
from library.checks import IS_CONTROL, check_condition
from library.sites import Sites, run_sites


def run_schedule(sites: Sites) -> None:
    former, promoted = sites.create_site("former"), sites.create_site("promoted")
    former.upload_random_video("film")
    former.run_mirror(promoted)
    version = former.upload_random_video("film")["version"]
    if not IS_CONTROL:
        former.require_client("purge", "film")
    former.require_client("delete", "film")
    promoted.require_client("site", "promote")
    promoted.run_mirror(former)
    promoted.require_client("site", "demote")
    promoted.run_mirror(former)
    former.require_client("site", "promote")
    record = former.require_api("POST", "/v1/videos/film/undelete")
    assert record["version"] == version, f"the undelete has restored {record['version']}, expected {version}"
    status, conflicts = former.fetch_path(record["playback_path"]).status, promoted.list_conflicts()
    check_condition(status == 200 or conflicts, f"a start got {status} with availability {record.get('availability')} and conflicts {conflicts}, expected 200")


run_sites(run_schedule)
