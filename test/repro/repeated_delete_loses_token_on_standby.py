#!/usr/bin/env python3
"""One token deletes a video twice between two mirror runs. The promoted standby must select the delete by that token. CONTROL=1 deletes once."""
from library.checks import IS_CONTROL, check_condition, wait_until
from library.record_support import call_api
from library.sites import Sites, run_sites


def run_schedule(sites: Sites) -> None:
    primary, standby = sites.create_site("a"), sites.create_site("b")
    token = primary.run_command("credentials", "token", "add", "script", "--scope", "delete", "--credentials", primary.credentials).split()[0]
    headers = {"Authorization": "Bearer " + token}
    primary.upload_random_video("film")
    primary.run_mirror(standby)
    assert wait_until(lambda: call_api(primary, "GET", "/v1/videos/film", headers=headers).status == 200, 10)
    for _ in range(1 if IS_CONTROL else 2):
        assert call_api(primary, "DELETE", "/v1/videos/film", headers=headers).status == 204
    primary.run_mirror(standby)
    standby.require_client("site", "promote")
    for site in (primary, standby):
        entry_count = len(site.require_api("GET", "/v1/trash?deleted_by=script")["videos"])
        check_condition(entry_count == 1, f"site {site.name} selects {entry_count} deletes of the token, expected 1")


run_sites(run_schedule)
