#!/usr/bin/env python3
"""`PUT /v1/view-counts` loads VIEW_COUNT (2 million) counts, which take 8 bytes each. The shard, which keeps old revisions for an hour
and refuses writes at 8 GiB, must grow by less than 64 bytes for each. MODE=command uses `vodstore view-counts`. CONTROL=1 loads a tenth."""
import json, os, re, time

from library.checks import IS_CONTROL, check_condition, log_message
from library.cluster import run_main, send_request
from library.recovery import RecoveryCluster


def run_schedule(cluster: RecoveryCluster) -> None:
    cluster.create_nodes(12)
    row_count, path = int(os.environ.get("VIEW_COUNT", 2_000_000)) // (10 if IS_CONTROL else 1), cluster.directory + "/views.csv"
    with open(path, "w") as file:
        file.write("video_id,views\n")
        file.writelines(f"video-{index},{index % 1000 + 1}\n" for index in range(row_count))
    start_time = time.monotonic()
    if os.environ.get("MODE", "api") == "api":
        for first in range(0, row_count, 100_000):
            views = [{"id": f"video-{index}", "views": index % 1000 + 1} for index in range(first, first + 100_000)]
            assert cluster.call_api("PUT", "/v1/view-counts", json.dumps({"period_seconds": 604800, "views": views}), timeout=200).status == 204
    else:
        cluster.run_client("view-counts", path, "--period", "168h", timeout=600).check_returncode()
    log_message(f"row_count={row_count} load_seconds={time.monotonic() - start_time:.0f}")
    time.sleep(8)
    used_bytes = float(re.search(r"(?m)^vodstore_metadata_database_used_bytes\S* (\S+)", send_request(cluster.http_ports["m0"], "GET", "/metrics").body.decode())[1])
    check_condition(used_bytes < 64 * row_count, f"used_bytes={used_bytes:.0f}, expected less than {64 * row_count}")


run_main(run_schedule, RecoveryCluster)
