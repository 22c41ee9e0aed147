#!/usr/bin/env python3
"""Checks the memory of one gateway with the sizing of docs/deployment.md, at its 2,650 viewers of different two-hour ladders.

Usage: gateway_sizing.py ./vodstore
The ladders have tiny segments. While they play, other viewers fill the cache and the budget of reads with segments of 2.5 MB, and then
stop receiving. The uploads take 100 minutes of CPU time and 17 GB of disk. PADDED=1 needs far less time: the videos
then have 240 segments, and comments bring each manifest to the same size. VIEWER_COUNT and CACHE_BYTES override the defaults.
"""
import asyncio, base64, collections, concurrent.futures, os, pathlib, resource, socket, sys, time

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1] / "repro"))
from library.audience import Audience, PlaybackCluster, Video, format_counts, run_playback_main
from library.checks import check_condition, log_message
from library.films import RENDITIONS, build_film
from library.packages import build_archive, build_media_playlist

VIEWER_COUNT, CACHE_BYTES, WORKING_BYTES = int(os.environ.get("VIEWER_COUNT", 2650)), int(os.environ.get("CACHE_BYTES", 500_000_000)), 8_000_000_000
IS_PADDED = os.environ.get("PADDED") == "1"
LADDER_SEGMENT_COUNT, TINY_SEGMENT_BYTES, LADDER_MEMORY_BYTES = 1800, 8, 550_000
PADDED_SEGMENT_COUNT, PADDING_BYTES = 240, 64_000
LARGE_VIDEO_COUNT, LARGE_SEGMENT_COUNT, LARGE_SEGMENT_BYTES = 12, 100, 2_500_000
GATEWAY_FLAGS = ["--memory-bytes", str(CACHE_BYTES + WORKING_BYTES), "--cache-bytes", str(CACHE_BYTES)]
STARTS_PER_SECOND, PLAY_SECONDS = 20, 60


def read_peak_bytes(process_id: int) -> int:
    """Return the kernel's high-water mark of the resident memory, which includes the executable."""
    return next(1024 * int(line.split()[1]) for line in open(f"/proc/{process_id}/status") if line.startswith("VmHWM:"))


def build_padded_ladder() -> tuple[bytes, dict[str, bytes]]:
    """Return what build_film does. A manifest includes the compressed playlists, and so their random comments."""
    _, files = build_film(PADDED_SEGMENT_COUNT, TINY_SEGMENT_BYTES, RENDITIONS[:1])
    for index, name in enumerate(RENDITIONS[1:]):
        comments = b"".join(b"# " + line + b"\n" for line in base64.encodebytes(os.urandom(PADDING_BYTES)).split())
        files[f"video_{name}/index.m3u8"], files[f"video_{name}/0.ts"] = build_media_playlist(["0.ts"]) + comments, os.urandom(TINY_SEGMENT_BYTES)
        files["master.m3u8"] += f"#EXT-X-STREAM-INF:BANDWIDTH={100 + index}\nvideo_{name}/index.m3u8\n".encode()
    return build_archive(files), files


def upload_ladders(cluster: PlaybackCluster) -> list[Video]:
    archive, files = build_padded_ladder() if IS_PADDED else build_film(LADDER_SEGMENT_COUNT, TINY_SEGMENT_BYTES)
    content = b"".join(data for path, data in files.items() if path.startswith("video_2160p/segment"))
    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        records = executor.map(lambda index: cluster.upload_video(f"film{index}", archive), range(VIEWER_COUNT))
        return [Video(record["id"], record["playback_path"], content, TINY_SEGMENT_BYTES) for record in records]


def upload_large_videos(cluster: PlaybackCluster) -> list[Video]:
    content = os.urandom(LARGE_SEGMENT_COUNT * LARGE_SEGMENT_BYTES)
    records = [cluster.upload_video(f"large{index}", content, f"?segment_bytes={LARGE_SEGMENT_BYTES}") for index in range(LARGE_VIDEO_COUNT)]
    return [Video(record["id"], record["playback_path"], content, LARGE_SEGMENT_BYTES) for record in records]


def request_large_segments(cluster: PlaybackCluster, paths: list[str]) -> collections.Counter:
    """Request all paths at once, and receive only the status lines."""
    clients = [socket.socket() for _ in paths]
    for client in clients:
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)  # Loopback's packet size would let the kernel buffer the response.
        client.settimeout(60)
        client.connect(("127.0.0.1", cluster.http_ports["g0"]))
    for client, path in zip(clients, paths):
        client.sendall(f"GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
    status_lines = collections.Counter(client.recv(12).decode() for client in clients)
    time.sleep(10)
    for client in clients:
        client.close()
    return status_lines


def log_gateway(cluster: PlaybackCluster, label: str, counts: collections.Counter) -> None:
    metrics = cluster.get_metrics("g0")
    values = " ".join(f"{name}={metrics['vodstore_gateway_' + name]:.0f}" for name in ("manifest_reads_total", "catalog_lookups_total", "cache_bytes", "spilled_responses_total"))
    log_message(f"{label}: peak_mb={read_peak_bytes(cluster.processes['g0'].pid) // 10**6} {values}", format_counts(counts))


def count_manifest_reads(cluster: PlaybackCluster) -> int:
    return int(cluster.get_metrics("g0")["vodstore_gateway_manifest_reads_total"])


async def check_playback(cluster: PlaybackCluster, ladders: list[Video], large_videos: list[Video]) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster.stop_nodes(cluster.gateways)  # The peak and the counters begin at 0.
    cluster.start_nodes(cluster.gateways)
    time.sleep(5)
    large_paths = []
    for video in large_videos:
        for index in range(LARGE_SEGMENT_COUNT):
            large_paths.append(f"{cluster.start_stream(video.playback_path)}/0/{index}.bin")
            time.sleep(0.01)

    audience = Audience(cluster, request_timeout=30)
    await audience.add_viewers(iter(ladders).__next__, VIEWER_COUNT, STARTS_PER_SECOND, first_index=None)
    log_gateway(cluster, "started", audience.counts)
    peak_bytes = read_peak_bytes(cluster.processes["g0"].pid)
    assert peak_bytes >= audience.counts["admitted"] * LADDER_MEMORY_BYTES, f"the gateway has only {peak_bytes} bytes, so the manifests are smaller than intended"
    await asyncio.sleep(PLAY_SECONDS)
    log_gateway(cluster, "playing", audience.counts)
    read_count_before = count_manifest_reads(cluster)
    status_lines = await asyncio.to_thread(request_large_segments, cluster, large_paths)
    read_count_after = count_manifest_reads(cluster)
    log_gateway(cluster, f"large segments {dict(status_lines)}", audience.counts)
    await asyncio.sleep(PLAY_SECONDS / 2)
    log_gateway(cluster, "playing", audience.counts)

    counts, peak_bytes = audience.counts, read_peak_bytes(cluster.processes["g0"].pid)
    check_condition(counts["admitted"] == VIEWER_COUNT, f"{counts['admitted']} viewers were admitted, expected {VIEWER_COUNT}")
    check_condition(not audience.errors and not counts["wrong_segments"] and not counts["stall_seconds"], f"{format_counts(counts)} {list(audience.errors)[:3]}, expected no error, wrong segment or stall")
    check_condition(read_count_before <= VIEWER_COUNT + LARGE_VIDEO_COUNT, f"{read_count_before} manifests were read before the large segments, expected one for each video")
    # The streams of the large videos are idle after their starts, so those are evicted.
    check_condition(read_count_after - read_count_before <= LARGE_VIDEO_COUNT, f"{read_count_after - read_count_before} manifests were read with the large segments, expected at most {LARGE_VIDEO_COUNT}")
    later_read_count = count_manifest_reads(cluster) - read_count_after
    check_condition(later_read_count == 0, f"{later_read_count} manifests were read after the large segments, expected 0")
    check_condition(peak_bytes <= CACHE_BYTES + WORKING_BYTES, f"the gateway's peak is {peak_bytes} bytes, expected at most {CACHE_BYTES + WORKING_BYTES}")


async def run_schedule(cluster: PlaybackCluster) -> None:
    cluster.create_nodes(gateway_flags=GATEWAY_FLAGS)
    await check_playback(cluster, upload_ladders(cluster), upload_large_videos(cluster))


if __name__ == "__main__":
    run_playback_main(run_schedule)
