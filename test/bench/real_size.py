#!/usr/bin/python3
"""Runs scenarios/real-size.yaml on block devices that are slowed outside the product.

    test/bench/real_size.py --bench ./vodstore ./vodstore-v0.7.0=24,28 ./vodstore=36,42

Each node has ext4 on a loop device over a FUSE file. That serves one read at a time, at a quarter of a hard disk's
speed, and counts its own busy time. The builds run in turn on the same data, so list the oldest first.
The script needs root, Debian's python3-fusepy, about 5 cores and 45 GB in --temp-dir.
"""
import argparse
import contextlib
import datetime
import json
import multiprocessing
import os
import pathlib
import re
import stat
import subprocess
import tempfile
import time
from collections.abc import Iterator

import fusepy

SCENARIO = pathlib.Path(__file__).resolve().parents[2] / "scenarios" / "real-size.yaml"
DISK_COUNT, POSITIONING_SECONDS, BYTES_PER_SECOND = 12, 0.05, 49e6
# A video has 2 minutes at 16.1 Mbit/s. Its fragments fill 62.5% of what the file system leaves.
DISK_BYTES_PER_VIDEO = 120 * 16.128e6 / 8 * 1.5 / DISK_COUNT / 0.625 * 1.02
# A read that follows within MAX_GAP_SECONDS makes up for the overshoot of the previous sleep.
MAX_GAP_SECONDS = 0.005
SEGMENT_SECONDS = 4


class SlowDisk(fusepy.Operations):
    """A file system with the one file /disk. Writes are not slowed."""

    def __init__(self, image: pathlib.Path, counters: list[float]) -> None:
        self.descriptor, self.counters = os.open(image, os.O_RDWR), counters
        self.next_offset, self.idle_at = 0, 0.0

    def getattr(self, path: str, fh: int | None = None) -> dict:
        return {"st_mode": stat.S_IFDIR | 0o700} if path == "/" else {"st_mode": stat.S_IFREG | 0o600, "st_size": os.fstat(self.descriptor).st_size}

    def read(self, path: str, size: int, offset: int, fh: int) -> bytes:
        now, is_seek = time.monotonic(), offset != self.next_offset
        started_at = self.idle_at if now - self.idle_at < MAX_GAP_SECONDS else now
        self.next_offset, self.idle_at = offset + size, started_at + is_seek * POSITIONING_SECONDS + size / BYTES_PER_SECOND
        self.counters[0] += is_seek
        self.counters[1] += size
        data = os.pread(self.descriptor, size, offset)
        time.sleep(max(0, self.idle_at - time.monotonic()))
        return data

    def write(self, path: str, data: bytes, offset: int, fh: int) -> int:
        return os.pwrite(self.descriptor, data, offset)


@contextlib.contextmanager
def serve_disk(cluster_directory: pathlib.Path, index: int, byte_count: int) -> Iterator[list[float]]:
    """Provides the image that the benchmark mounts for a node, and yields its counts of seeks and bytes."""
    image, mount_point = cluster_directory / f"slow-{index}.img", cluster_directory / f"slow-{index}"
    mount_point.mkdir()
    subprocess.run(["mkfs.ext4", "-q", "-b", "4096", "-m", "0", "-N", "8192", "-J", "size=16", image, f"{byte_count >> 10}k"], check=True, stdout=subprocess.DEVNULL)
    counters = multiprocessing.RawArray("d", 2)
    server = multiprocessing.Process(target=lambda: fusepy.FUSE(SlowDisk(image, counters), str(mount_point), foreground=True, nothreads=True, direct_io=True, big_writes=True))
    server.start()
    try:
        while not mount_point.is_mount():
            if not server.is_alive():
                raise RuntimeError(f"the FUSE server of {mount_point} exited with status {server.exitcode}")
            time.sleep(0.05)
        (cluster_directory / "disks" / f"storage-{index}.img").symlink_to(mount_point / "disk")
        yield counters
    finally:
        subprocess.run(["umount", "--lazy", mount_point], check=False)
        server.join(10)
        server.kill()


def evict_page_cache(data_directory: pathlib.Path) -> None:
    """Removes the storage nodes' files from the page cache, which could hold the whole catalog."""
    for path in (os.path.join(parent, name) for root in data_directory.glob("storage-*") for parent, _, names in os.walk(root) for name in names):
        with contextlib.suppress(OSError), open(path, "rb") as file:  # The node may have deleted it.
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def run_trial(options: argparse.Namespace, directory: pathlib.Path, disks: list[list[float]], executable: str, load: str) -> str:
    output = options.output_directory / f"{pathlib.Path(executable).name}-{load}.json"
    output.unlink(missing_ok=True)
    command = [options.bench, "bench", SCENARIO, "--seed", options.seed, "--base-port", options.base_port, "--cluster-dir", directory, "--output", output,
               "--executable", pathlib.Path(executable).resolve(), "--viewers-per-disk", load, "--set", f"catalog: {{groups: [{{videos: {options.videos}, length: 2m}}]}}"]
    samples: list[tuple[datetime.datetime, float, float]] = []
    with output.with_suffix(".log").open("w") as log, subprocess.Popen(list(map(str, command)), stdout=log, stderr=log) as trial:
        while trial.poll() is None:
            evict_page_cache(directory / "data")
            samples.append((datetime.datetime.now(), sum(disk[0] for disk in disks), sum(disk[1] for disk in disks)))
            time.sleep(1)
    text = output.with_suffix(".log").read_text()
    if not output.exists() or output.stat().st_size == 0:
        return f"{executable} {load}: {text.strip().splitlines()[-1]}"
    report = json.loads(output.read_text())
    clock = datetime.time.fromisoformat(re.search(r"measurement_starts=(\S+)", text)[1])
    first = next(sample for sample in samples if sample[0].time().replace(microsecond=0) >= clock)
    last = [sample for sample in samples if (sample[0] - first[0]).total_seconds() < int(re.search(r"run +0-(\d+)s", text)[1]) - 1][-1]
    playing = report["windows"][0]["summary"]["playing_viewers_per_disk"]
    segment_count = DISK_COUNT * playing * (last[0] - first[0]).total_seconds() / SEGMENT_SECONDS
    seeks, byte_count = (last[1] - first[1]) / segment_count, (last[2] - first[2]) / segment_count
    seconds = seeks * POSITIONING_SECONDS + byte_count / BYTES_PER_SECOND
    return (f"{executable} {load}: {playing:.1f} playing, disks {seconds * playing / SEGMENT_SECONDS:.2f} busy; a played segment takes {seeks:.2f} seeks, "
            f"{byte_count / 1e6:.2f} MB and {1000 * seconds:.0f} ms; {'pass' if report['passed'] else 'FAIL ' + '; '.join(report['failures'])}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("builds", nargs="+", metavar="EXECUTABLE=LOAD[,LOAD...]")
    parser.add_argument("--bench", default="vodstore", help="the build that generates the load (default: %(default)s)")
    parser.add_argument("--videos", type=int, default=60, help="each takes 0.6 GB (default: %(default)s)")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--base-port", type=int, default=20000)
    parser.add_argument("--temp-dir", default="/dev/shm")
    parser.add_argument("--output-directory", type=pathlib.Path, default=pathlib.Path("."), help="for each trial's report and log")
    options = parser.parse_args()
    options.output_directory.mkdir(parents=True, exist_ok=True)
    with contextlib.ExitStack() as stack:
        directory = pathlib.Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="vodstore-real-size-", dir=options.temp_dir)))
        (directory / "disks").mkdir()
        disks = [stack.enter_context(serve_disk(directory, index, int(options.videos * DISK_BYTES_PER_VIDEO) + (32 << 20))) for index in range(DISK_COUNT)]
        for executable, _, loads in (build.partition("=") for build in options.builds):
            for load in loads.split(","):
                print(run_trial(options, directory, disks, executable, load), flush=True)


if __name__ == "__main__":
    main()
