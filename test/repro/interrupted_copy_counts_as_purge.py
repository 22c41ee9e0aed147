#!/usr/bin/env python3
"""The mirror is killed during the copy of a version, which is then replaced, and the standby's catalog is lost. The retained version must survive a switch.

CONTROL=1 does not start the mirror that is killed."""
import glob, time

from library.checks import IS_CONTROL, check_condition, wait_until
from library.sites import Site, Sites, run_sites


def list_versions(site: Site) -> list[str]:
    return [record["version"] for record in site.require_api("GET", "/v1/videos/film/versions")["versions"]]


def run_schedule(sites: Sites) -> None:
    primary, standby = sites.create_site("a"), sites.create_site("b")
    primary.run_mirror(standby)
    version = primary.upload_random_video("film", segment_count=100, segment_bytes=1 << 20)["version"]
    if not IS_CONTROL:
        primary.start_client("mirror", *primary.list_mirror_arguments(standby))
        assert wait_until(lambda: glob.glob(f"{standby.directory}/s*/*/{version[:8]}*"), 60, 0.005), "the copy has not begun"
        primary.stop_client("mirror")
        time.sleep(25)
    assert standby.call_api("GET", "/v1/videos/film").status == 404, "the copy was not interrupted"
    primary.upload_random_video("film")
    standby.restore_backup(has_backup=False)
    standby.start_other_nodes()
    primary.run_mirror(standby)
    check_condition(version in list_versions(standby), f"the standby has {list_versions(standby)}, expected {version} too")
    primary.require_client("site", "demote")
    primary.run_mirror(standby)
    standby.require_client("site", "promote")
    standby.run_mirror(primary)
    for site in (primary, standby):
        check_condition(version in list_versions(site), f"after the switch, site {site.name} has {list_versions(site)}, expected {version} too")


run_sites(run_schedule)
