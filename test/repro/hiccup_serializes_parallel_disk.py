#!/usr/bin/python3
"""After one hiccup, a parallel disk (an array or a network volume) counts as serial for an hour.

Each data directory is a FUSE file system whose reads take READ_MS, however many run at once. Admitted viewers use under half of the
8 channels. One disk at a time stalls for 2 s, in two rounds. Requires root and Debian's python3-fusepy. CONTROL=1 stalls no disk.
"""
import asyncio, collections, multiprocessing, os, random, signal, time
from typing import Any

import fusepy

from library.audience import Audience, PlaybackCluster, format_counts, run_playback_main
from library.checks import IS_CONTROL, check_condition, log_message, wait_until
from library.disks import enter_mount_namespace

READ_SECONDS = float(os.environ.get("READ_MS", 14)) / 1000
VIEWER_COUNT, NODE_COUNT, HICCUP_SECONDS = int(os.environ.get("VIEWER_COUNT", 900)), 12, 2
CACHE_BYTES = os.environ.get("STORAGE_CACHE_BYTES", "0")


class ParallelDisk(fusepy.Operations):
    """A passthrough file system that delays each read."""

    def __init__(self, root: str) -> None:
        self.root = root

    def __call__(self, operation: str, path: str | None, *arguments: Any) -> Any:
        if operation in ("mkdir", "rmdir", "unlink", "chmod", "chown", "utime"):
            return getattr(os, operation)(self.root + path, *arguments)
        return super().__call__(operation, path and self.root + path, *arguments)

    def getattr(self, path: str, descriptor: int | None = None) -> dict:
        status = os.lstat(path)
        return {key: getattr(status, key) for key in ("st_mode", "st_size", "st_mtime", "st_nlink", "st_uid", "st_gid", "st_ino")}

    def statfs(self, path: str) -> dict:
        status = os.statvfs(path)
        return {key: getattr(status, key) for key in ("f_bavail", "f_bfree", "f_blocks", "f_bsize", "f_frsize", "f_files", "f_ffree", "f_favail", "f_namemax")}

    def readdir(self, path: str, descriptor: int) -> list[str]:
        return [".", "..", *os.listdir(path)]

    def rename(self, path: str, target: str) -> None:
        os.rename(path, self.root + target)

    def link(self, path: str, source: str) -> None:
        os.link(self.root + source, path)

    def open(self, path: str, flags: int) -> int:
        return os.open(path, flags & ~os.O_DIRECT)

    def create(self, path: str, mode: int, info: Any = None) -> int:
        return os.open(path, os.O_RDWR | os.O_CREAT, mode)

    def truncate(self, path: str, length: int, descriptor: int | None = None) -> None:
        os.truncate(path, length)

    def release(self, path: str, descriptor: int) -> None:
        os.close(descriptor)

    def write(self, path: str, data: bytes, offset: int, descriptor: int) -> int:
        return os.pwrite(descriptor, data, offset)

    def read(self, path: str, size: int, offset: int, descriptor: int) -> bytes:
        time.sleep(READ_SECONDS)
        return os.pread(descriptor, size, offset)


def mount_parallel_disk(cluster: PlaybackCluster, mount_point: str) -> multiprocessing.Process:
    for path in (mount_point, mount_point + "-files"):
        os.mkdir(path)
    server = multiprocessing.Process(target=lambda: fusepy.FUSE(ParallelDisk(mount_point + "-files"), mount_point, foreground=True, direct_io=True, big_writes=True, hard_remove=True))
    server.start()
    cluster.cleanup_functions.append(server.kill)
    assert wait_until(lambda: os.path.ismount(mount_point), 10), f"{mount_point} is not mounted after 10 s"
    return server


def list_channel_counts(cluster: PlaybackCluster) -> list[int]:
    return [int(cluster.get_metrics(name)["vodstore_storage_channels"]) for name in cluster.storage_nodes]


async def log_progress(cluster: PlaybackCluster, audience: Audience, label: str) -> collections.Counter:
    counts = audience.take_counts()
    log_message(f"{label}: viewers={len(audience.tasks)} channels={await asyncio.to_thread(list_channel_counts, cluster)}", format_counts(counts))
    return counts


async def run_schedule(cluster: PlaybackCluster) -> None:
    servers = [mount_parallel_disk(cluster, cluster.get_data_directory(f"s{index}")) for index in range(NODE_COUNT)]
    cluster.create_nodes(NODE_COUNT, storage_flags=["--storage-cache-bytes", CACHE_BYTES, "--scrub-rate", "0"], gateway_flags=["--cache-bytes", "0"], controller_flags=["--extra-copy-fraction", "0"])
    videos, audience = [cluster.upload_scaled_video(f"video-{index}", 400, 2000) for index in range(30)], Audience(cluster)
    for _ in range(5):
        await audience.add_viewers(lambda: random.choice(videos), VIEWER_COUNT // 5, VIEWER_COUNT / 50, first_index=None)
        await log_progress(cluster, audience, "starts")
    await asyncio.sleep(15)
    await log_progress(cluster, audience, "steady")
    for name, server in 2 * list(zip(cluster.storage_nodes, servers)):
        os.kill(server.pid, signal.SIGCONT if IS_CONTROL else signal.SIGSTOP)
        await asyncio.sleep(HICCUP_SECONDS)
        os.kill(server.pid, signal.SIGCONT)
        await asyncio.sleep(2)
        await log_progress(cluster, audience, f"after the hiccup of {name}")
    totals = collections.Counter()
    for _ in range(9):
        await asyncio.sleep(10)
        totals.update(await log_progress(cluster, audience, "no hiccup"), viewer_seconds=10 * len(audience.tasks))
    channel_counts, stall_ratio = list_channel_counts(cluster), totals["stall_seconds"] / totals["viewer_seconds"]
    check_condition(min(channel_counts) > 1, f"the nodes use {channel_counts} channels, expected 8 each")
    check_condition(stall_ratio < 0.01, f"the stall ratio after the last hiccup is {stall_ratio:.1%}, expected under 1%")


enter_mount_namespace()
run_playback_main(run_schedule)
