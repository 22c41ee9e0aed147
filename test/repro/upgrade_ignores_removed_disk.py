#!/usr/bin/env python3
"""12 nodes of OLD_BINARY, which the restore upgrades, have 2 disks each. A hiding is acknowledged while 4 nodes are down. The catalog is lost, 4 nodes with the marker
return late, and the other 4 start without the --data-dir of the failed disk that had it. The file must stay hidden.
CONTROL=1 replaces those disks by empty ones instead."""
import os, shutil, time

from library.checks import IS_CONTROL, check_condition, log_message, wait_until
from library.cluster import run_main, send_request
from library.packages import build_package
from library.recovery import RecoveryCluster


def get_log_size(directory):
    path = directory + "/markers.log"
    return os.path.getsize(path) if os.path.exists(path) else 0


def fetch_poster_status(cluster: RecoveryCluster, video_id: str) -> int:
    stream_prefix = cluster.start_stream(cluster.get_json("/v1/videos/" + video_id)["playback_path"])
    return send_request(cluster.http_ports["g0"], "GET", stream_prefix + "/poster.jpg").status


def run_schedule(cluster: RecoveryCluster) -> None:
    cluster.disk_count, current_binary = 2, cluster.binary
    cluster.binary = os.environ["OLD_BINARY"]
    cluster.create_nodes(12)
    # A node stores a hiding on its first disk and on the fragment's disk, so the damaged nodes are some for which these are the same.
    for index in range(20):
        video_id = f"film-{index}"
        version = cluster.upload_video(video_id, build_package() | {"poster.jpg": b"poster"}, "?public=poster.jpg")["version"]
        damaged_names = [name for name in cluster.storage_nodes if cluster.list_fragment_files(name, version)][:4]
        if len(damaged_names) == 4:
            break
    time.sleep(3)
    cluster.write_backup()
    other_names = [name for name in cluster.storage_nodes if name not in damaged_names]
    down_names, late_names = other_names[:4], other_names[4:]
    directories = [directory for name in damaged_names for directory in cluster.list_disks(name)]
    cluster.stop_nodes(down_names)
    log_sizes = {directory: get_log_size(directory) for directory in directories}
    assert cluster.call_api("POST", f"/v1/videos/{video_id}/hidden-files", {"patterns": ["poster.jpg"]}, timeout=90).status == 200
    assert fetch_poster_status(cluster, video_id) == 403
    time.sleep(6)
    cluster.binary = current_binary
    cluster.restore_backup()
    for name in damaged_names:
        for directory in cluster.list_disks(name):
            if get_log_size(directory) > log_sizes[directory]:
                shutil.rmtree(directory)
                if IS_CONTROL:
                    cluster.run_command("storage", "format", directory)
                else:
                    cluster.arguments[name].remove(f"--data-dir={directory}")
    cluster.start_other_nodes(excluded=late_names, wait=False)
    is_open = wait_until(cluster.is_catalog_open, 40)
    log_message(f"without {late_names}: is_open={is_open}, rebuild={cluster.get_status().get('rebuild')}")
    cluster.start_other_nodes()
    time.sleep(10)
    status = fetch_poster_status(cluster, video_id)
    check_condition(status == 403, f"10 s after all nodes have returned, the hidden poster has status={status}, expected 403; health: {cluster.get_json('/v1/health')}")


run_main(run_schedule, RecoveryCluster)
