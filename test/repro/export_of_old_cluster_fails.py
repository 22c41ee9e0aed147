#!/usr/bin/env python3
"""The new client exports a cluster whose gateways still run v0.8.0 (RELEASE_BINARY), and which has deleted one video before. The export must succeed.

CONTROL=1 runs the tested executable on the nodes too."""
import os

from library.checks import IS_CONTROL, check_condition
from library.sites import EXPORT_URL, S3Server, Sites, run_sites


def run_schedule(sites: Sites) -> None:
    S3Server()
    source = sites.create_site("a", None if IS_CONTROL else os.environ["RELEASE_BINARY"])
    source.upload_random_video("film")
    source.upload_random_video("deleted")
    source.require_api("DELETE", "/v1/videos/deleted")
    for flags in ([], [], ["--compare"]):
        result = source.run_client("mirror", "--to", EXPORT_URL, *flags)
        check_condition(result.returncode == 0, f"the export returned {result.returncode}, expected 0")


run_sites(run_schedule)
