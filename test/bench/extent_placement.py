#!/usr/bin/env python3
"""Compares ways to keep replicas in the low block addresses of ext4 and XFS (journal/zoned-disks.md).

It needs root. The files are allocated at their real sizes in a sparse image, and hardly written.
"""
import errno
import fcntl
import os
import pathlib
import random
import struct
import subprocess
import tempfile
from collections.abc import Callable

DISK_BYTES, MIB = 1 << 40, 1 << 20
FRAGMENT_SHARE, OUTER_SHARE, REPLICA_SHARE = 0.625, 0.33, 0.3
PLACEHOLDER_BYTES = 1024 * MIB
FS_IOC_FIEMAP, EXT4_IOC_MOVE_EXT, MAX_EXTENTS = 0xC020660B, 0xC028660F, 512


def list_extents(path: pathlib.Path) -> list[tuple[int, int]]:
    """Returns the physical offset and the length of each extent, with adjacent ones merged."""
    request = bytearray(struct.pack("QQIIII", 0, 2**62, 1, 0, MAX_EXTENTS, 0) + bytes(56 * MAX_EXTENTS))
    with path.open("rb") as file:
        fcntl.ioctl(file, FS_IOC_FIEMAP, request)
    extents: list[tuple[int, int]] = []
    for index in range(struct.unpack_from("I", request, 20)[0]):
        _, offset, length = struct.unpack_from("QQQ", request, 32 + 56 * index)
        if extents and sum(extents[-1]) == offset:
            extents[-1] = (extents[-1][0], extents[-1][1] + length)
        else:
            extents.append((offset, length))
    return extents


def is_outer(path: pathlib.Path) -> bool:
    return all(offset < OUTER_SHARE * DISK_BYTES for offset, _ in list_extents(path))


def allocate_file(directory: pathlib.Path, byte_count: int) -> pathlib.Path:
    directory.mkdir(exist_ok=True)
    path = directory / f"{random.getrandbits(64):x}"
    with path.open("wb") as file:
        try:
            os.posix_fallocate(file.fileno(), 0, byte_count)
        except OSError:
            path.unlink()
            raise
    return path


def fill_share(share: float, create_file: Callable[[int], pathlib.Path]) -> list[pathlib.Path]:
    """Creates files of 16 to 512 MiB until they take share of the disk, or it is full."""
    paths, remaining_bytes = [], share * DISK_BYTES
    try:
        while remaining_bytes > 0:
            byte_count = random.randint(16, 512) * MIB
            paths.append(create_file(byte_count))
            remaining_bytes -= byte_count
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise
    return paths


def store_fragments(root: pathlib.Path, share: float = FRAGMENT_SHARE) -> list[pathlib.Path]:
    return fill_share(share, lambda byte_count: allocate_file(root / "copies", byte_count))


def reserve_outer_space(root: pathlib.Path) -> list[pathlib.Path]:
    """Allocates all free space in placeholders, and keeps those in the outer part, outermost last."""
    placeholders = fill_share(1, lambda _: allocate_file(root / "placeholders", PLACEHOLDER_BYTES))
    for path in placeholders:
        if not is_outer(path):
            path.unlink()
    subprocess.run(["sync", "--file-system", root], check=True)
    return sorted((path for path in placeholders if path.exists()), key=list_extents, reverse=True)


def place_by_default(root: pathlib.Path) -> list[pathlib.Path]:
    store_fragments(root)
    return store_fragments(root, REPLICA_SHARE)


def place_by_directory(root: pathlib.Path) -> list[pathlib.Path]:
    """Inode numbers follow the address, and a new file begins in its directory's allocation group."""
    directories = [root / str(index) for index in range(512)]
    for directory in directories:
        directory.mkdir()
    directories.sort(key=lambda directory: directory.stat().st_ino)
    outer, inner = directories[:int(512 * OUTER_SHARE) - 10], directories[int(512 * OUTER_SHARE) + 22:]
    fill_share(FRAGMENT_SHARE, lambda byte_count: allocate_file(random.choice(inner), byte_count))
    return fill_share(REPLICA_SHARE, lambda byte_count: allocate_file(random.choice(outer), byte_count))


def place_by_release(root: pathlib.Path) -> list[pathlib.Path]:
    """Deletes a placeholder before it is needed, and lets the file system choose."""
    placeholders = reserve_outer_space(root)
    store_fragments(root)

    def create_file(byte_count: int) -> pathlib.Path:
        if placeholders and random.random() < byte_count / PLACEHOLDER_BYTES:
            placeholders.pop().unlink()
            subprocess.run(["sync", "--file-system", root], check=True)
        return allocate_file(root / "copies", byte_count)
    return fill_share(REPLICA_SHARE, create_file)


def place_in_placeholders(root: pathlib.Path, is_filled_first: bool = False) -> list[pathlib.Path]:
    """Overwrites the placeholders in place, so each would hold several replicas."""
    if is_filled_first:
        store_fragments(root)
    placeholders = reserve_outer_space(root)[-int(REPLICA_SHARE * DISK_BYTES / PLACEHOLDER_BYTES):]
    if not is_filled_first:
        store_fragments(root)
    for path in placeholders * 2:
        with path.open("r+b") as file:
            file.write(bytes(65536))
            os.fsync(file.fileno())
    return placeholders


def place_in_late_placeholders(root: pathlib.Path) -> list[pathlib.Path]:
    return place_in_placeholders(root, is_filled_first=True)


def place_by_moving_extents(root: pathlib.Path) -> list[pathlib.Path]:
    """Gives each replica the last extents of a placeholder, by the ioctl of e4defrag."""
    placeholders = reserve_outer_space(root)
    store_fragments(root)

    def create_file(byte_count: int) -> pathlib.Path:
        byte_count = min(byte_count, 32 * MIB)  # The ioctl visits every page.
        path, offset = allocate_file(root / "copies", byte_count), placeholders[-1].stat().st_size - byte_count
        if offset < 0:
            placeholders.pop()
            offset = PLACEHOLDER_BYTES - byte_count
        with path.open("r+b") as replica, placeholders[-1].open("r+b") as donor:
            fcntl.ioctl(replica, EXT4_IOC_MOVE_EXT, bytearray(struct.pack("IIQQQQ", 0, donor.fileno(), 0, offset // 4096, byte_count // 4096, 0)))
            donor.truncate(offset)
        return path
    return fill_share(0.01, create_file)


def describe_files(paths: list[pathlib.Path]) -> str:
    extents = [extent for path in paths for extent in list_extents(path)]
    total_bytes = sum(length for _, length in extents) or 1
    tenths = [round(100 * sum(length for offset, length in extents if offset * 10 // DISK_BYTES == tenth) / total_bytes) for tenth in range(10)]
    outer_bytes = sum(length for offset, length in extents if offset < OUTER_SHARE * DISK_BYTES)
    return f"{total_bytes / DISK_BYTES:.1%} of the disk, {outer_bytes / total_bytes:.0%} outer, by tenth {tenths}, {len(extents) / max(1, len(paths)):.2f} extents a file"


def run_method(format_command: str, method: Callable[[pathlib.Path], list[pathlib.Path]]) -> str:
    random.seed(1)
    with tempfile.TemporaryDirectory() as directory:
        image, root = pathlib.Path(directory, "image"), pathlib.Path(directory, "mount")
        root.mkdir()
        image.touch()
        os.truncate(image, DISK_BYTES)
        subprocess.run([*format_command.split(), image], check=True)
        subprocess.run(["mount", "-o", "loop", image, root], check=True)
        try:
            replicas = method(root)
            description = describe_files(replicas)
            for path in {*replicas, *root.glob("placeholders/*")}:
                path.unlink()
            subprocess.run(["sync", "--file-system", root], check=True)
            later_bytes = sum(path.stat().st_size for path in store_fragments(root, 1))
            return f"{description}; then {later_bytes / DISK_BYTES:.1%} more for fragments"
        except OSError as error:
            return str(error)
        finally:
            subprocess.run(["umount", root], check=True)


if __name__ == "__main__":
    # A disk of 16 TB has 15 allocation groups.
    for command in "mkfs.ext4 -q -m 0 -T largefile -J size=64", "mkfs.xfs -q -d agcount=15 -l size=64m":
        for placement in place_by_default, place_by_directory, place_by_release, place_in_placeholders, place_in_late_placeholders, place_by_moving_extents:
            print(command.split()[0], placement.__name__, run_method(command, placement), flush=True)
