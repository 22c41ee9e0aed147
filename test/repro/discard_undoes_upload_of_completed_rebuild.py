#!/usr/bin/env python3
"""A first upload gets 503 with markers on 4 nodes. A rebuild of the running catalog omits those nodes, and keeps the video.
After the loss of the catalog, a rebuild that reads all nodes must keep it too. CONTROL=1 lets the first rebuild read all nodes."""
import os, time

from library.checks import IS_CONTROL
from library.cluster import SEGMENT_BYTES, run_main
from library.recovery import RecoveryCluster


def run_schedule(cluster: RecoveryCluster) -> None:
    cluster.create_nodes(12)
    time.sleep(3)
    marked_names, cluster.contents["film"] = cluster.storage_nodes[:4], os.urandom(SEGMENT_BYTES)
    cluster.upload_without_marker_quorum("film", cluster.contents["film"], f"?segment_bytes={SEGMENT_BYTES}", marked_names)
    cluster.stop_nodes([] if IS_CONTROL else marked_names)
    cluster.run_live_rebuild()
    assert not cluster.list_unreadable()
    cluster.start_other_nodes()
    time.sleep(5)
    cluster.restore_backup(has_backup=False)
    cluster.start_other_nodes()
    cluster.check_readable("after the second rebuild")


run_main(run_schedule, RecoveryCluster)
