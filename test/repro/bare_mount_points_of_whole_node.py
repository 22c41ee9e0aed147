#!/usr/bin/env python3
"""A node whose only disk is not mounted must store nothing below the bare mount point, also after a rebuild without a backup.
The mount point was formatted before the first mount. Requires root and loop devices. CONTROL=1 keeps the catalog."""
import glob, os, time

from library.checks import IS_CONTROL, check_condition, wait_until
from library.cluster import run_main
from library.disks import enter_mount_namespace, mount_ext4_disk, run_system_command
from library.recovery import RecoveryCluster


def run_schedule(cluster: RecoveryCluster) -> None:
    mount_point = cluster.get_data_directory("s0")
    cluster.run_command("storage", "format", mount_point)
    mount_ext4_disk(mount_point, 64 << 20)
    cluster.create_nodes(13)
    cluster.upload_random_video("before")
    time.sleep(6)  # The node records its directories in the catalog.

    if IS_CONTROL:
        cluster.stop_nodes(["s0"])
    else:
        cluster.restore_backup(has_backup=False)
        cluster.start_other_nodes(excluded=["s0"])
    run_system_command("umount", mount_point)
    cluster.start_nodes(["s0"], wait=False)
    wait_until(lambda: cluster.is_ready("s0"), 15)
    for index in range(20):
        assert wait_until(lambda: cluster.call_api("PUT", f"/v1/videos/after{index}?segment_bytes=8192", os.urandom(65536)).status == 201, 30, 1), "uploads fail"
        time.sleep(0.5)
    files = glob.glob(mount_point + "/copies/*")
    check_condition(not files, f"the parent file system has {len(files)} fragments, expected 0")


enter_mount_namespace()
run_main(run_schedule, RecoveryCluster)
