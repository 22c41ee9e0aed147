#!/usr/bin/python3
"""An ID is uploaded, deleted and uploaded again, and the mirror catches up. Only the promoted site writes then: it deletes the video.
The failback reports that the former primary has changed it, because the first version, which is never copied, counts as new.

CONTROL=1 omits the first upload and its delete.
"""
from library.checks import IS_CONTROL, check_condition
from library.sites import Sites, run_sites


def run_schedule(sites: Sites) -> None:
    former, promoted = sites.create_site("former"), sites.create_site("promoted")
    if not IS_CONTROL:
        former.upload_random_video("film")
        former.require_client("delete", "film")
    former.upload_random_video("film")
    former.run_mirror(promoted)
    promoted.require_client("site", "promote")
    promoted.require_client("delete", "film")
    promoted.run_mirror(former)
    check_condition(not (conflicts := promoted.list_conflicts()), f"the conflicts are {conflicts}, expected none")


run_sites(run_schedule)
