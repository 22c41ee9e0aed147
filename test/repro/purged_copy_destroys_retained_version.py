#!/usr/bin/env python3
"""The standby loses its catalog during the copy of a version, which the primary then replaces. The standby is rebuilt and promoted.
`catalog purge --all` then removes the files of the interrupted copy. The failback must keep that version on the former primary.

CONTROL=1 purges before the promotion."""
import glob, signal

from library.checks import IS_CONTROL, check_condition, log_message, wait_until
from library.sites import Site, Sites, run_sites


def list_versions(site: Site) -> list[str]:
    return [record["version"] for record in site.get_json("/v1/videos/film/versions").get("versions", [])]


def run_schedule(sites: Sites) -> None:
    primary, standby = sites.create_site("a"), sites.create_site("b")
    primary.upload_random_video("film")
    primary.run_mirror(standby)
    version = primary.upload_random_video("film", segment_count=100, segment_bytes=1 << 20)["version"]
    primary.start_client("mirror", *primary.list_mirror_arguments(standby))
    assert wait_until(lambda: glob.glob(f"{standby.directory}/s*/*/{version[:8]}*"), 60, 0.005), "the copy has not begun"
    standby.signal_nodes(standby.members, signal.SIGSTOP)
    assert wait_until(lambda: sum(not path.endswith(".tmp") for path in glob.glob(f"{standby.directory}/s*/*/{version[:8]}*")) >= 12, 20), "the copy has under 12 fragments after 20 s"
    standby.stop_nodes(standby.gateways + standby.members)
    primary.stop_client("mirror")
    primary.upload_random_video("film")
    standby.restore_backup(has_backup=False)
    standby.start_other_nodes()
    assert version not in list_versions(standby), "the copy was not interrupted"
    if not IS_CONTROL:
        standby.require_client("site", "promote")
    assert wait_until(lambda: version[:16] in standby.list_ambiguous(), 30, 1), "the copy is not ambiguous after 30 s"
    log_message(standby.list_ambiguous())
    standby.run_catalog_command("purge", "--all")
    if IS_CONTROL:
        standby.require_client("site", "promote")
    standby.run_mirror(primary)
    for site in (primary, standby):
        log_message(site.name, site.get_json("/v1/videos/film").get("availability"), list_versions(site))
        check_condition(version in list_versions(site), f"after the failback, site {site.name} has {list_versions(site)}, expected {version} too")


run_sites(run_schedule)
