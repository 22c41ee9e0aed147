#!/usr/bin/env python3
"""1,000 files of one video are hidden one at a time. The marker logs of 12 nodes must then shrink to under 50 MiB. The last list must survive a rebuild."""
import json, pathlib

from library.checks import check_condition, wait_until
from library.cluster import run_main
from library.packages import build_package
from library.recovery import RecoveryCluster

HIDE_COUNT = 1000
MAX_LOG_MIB = 50


def run_schedule(cluster: RecoveryCluster) -> None:
    cluster.create_nodes(12)
    names = [f"thumbnails/{index:04}.jpg" for index in range(HIDE_COUNT + 1)]
    cluster.upload_video("film", {**build_package(), **{name: b"image" for name in names}}, "?public=thumbnails")
    hidden_link, public_link = (cluster.get_file_link("film", name) for name in names[-2:])
    for name in names[:-1]:
        status, _, body = cluster.call_api("POST", "/v1/videos/film/hidden-files", json.dumps({"patterns": [name]}))
        assert status == 200, body

    def get_log_mib() -> float:
        return sum(path.stat().st_size for path in pathlib.Path(cluster.directory).rglob("markers.log")) / (1 << 20)

    wait_until(lambda: get_log_mib() < MAX_LOG_MIB, 30)
    check_condition(get_log_mib() < MAX_LOG_MIB, f"the marker logs have {get_log_mib():.1f} MiB, expected under {MAX_LOG_MIB}")

    cluster.stop_nodes(cluster.gateways + cluster.controllers + cluster.storage_nodes)
    cluster.replace_members()
    assert cluster.run_catalog_command("rebuild").returncode == 0
    cluster.start_other_nodes()
    assert wait_until(lambda: cluster.call_api("GET", public_link).status == 200, 60), "the public file is not served after the rebuild"
    status = cluster.call_api("GET", hidden_link).status
    check_condition(status == 404, f"the last hidden file returned {status} after the rebuild, expected 404")


run_main(run_schedule, RecoveryCluster)
