"""A cluster that builds its first read replicas while viewers watch."""
import asyncio, os, random, time
from concurrent.futures import ThreadPoolExecutor
from library.audience import *
from library.checks import *
from library.cluster import *
from library.packages import *


def upload_catalog(cluster: PlaybackCluster, video_count: int, segment_count: int, segment_bytes: int = SCALED_SEGMENT_BYTES) -> list[Video]:
    with ThreadPoolExecutor(4) as pool:
        return list(pool.map(lambda index: cluster.upload_scaled_video(f"video-{index}", segment_count, segment_bytes), range(video_count)))


async def run_arrivals(audience: Audience, videos: list[Video], rates: dict[str, float], segment_count: int) -> None:
    """Start rates['starts'] viewers a second, each for a mean of segment_count segments."""
    weights = [1 / (index + 1) ** 0.5 for index in range(len(videos))]
    while True:
        await asyncio.sleep(random.expovariate(rates["starts"]))
        audience.add_viewer(random.choices(videos, weights)[0], segment_count=random.randint(segment_count // 2, segment_count * 3 // 2))


def measure_class_times(cluster: PlaybackCluster) -> dict[str, float]:
    times = collections.Counter()
    names = [name for name in cluster.storage_nodes if name in cluster.processes]
    for name in names:
        for key, value in cluster.get_metrics(name).items():
            if "channel_seconds_total" in key:
                times[key.split('class="')[1].split('"')[0]] += value / len(names)
    return times


async def log_progress(cluster: PlaybackCluster, audience: Audience, totals: collections.Counter, interval: float = 10) -> None:
    previous, measured_at = await asyncio.to_thread(measure_class_times, cluster), time.monotonic()
    while True:
        await asyncio.sleep(interval)
        times, status, counts = await asyncio.to_thread(measure_class_times, cluster), await asyncio.to_thread(cluster.get_status), audience.take_counts()
        shares = {key: round((times[key] - previous[key]) / (time.monotonic() - measured_at), 2) for key in times}
        previous, measured_at = times, time.monotonic()
        totals.update(counts)
        cluster.last_status, cluster.last_shares = status, shares
        replicas = status.get("replicas", {})
        log_message(f"viewers={len(audience.tasks)}", format_counts(counts), {key: value for key, value in shares.items() if value}, "replicas", replicas.get("count"), replicas.get("bytes"),
                    {key: value for key, value in replicas.get("progress", {}).items() if key in ("running", "pending", "failed")}, replicas.get("detail", ""), find_values(status, ("limiting_resource", "admission_usage")))


def find_values(document: dict, keys: tuple[str, ...]) -> list:
    return [found for key, value in document.items() for found in ([value] if key in keys else find_values(value, keys) if isinstance(value, dict) else [])]


async def start_fill(cluster: PlaybackCluster, videos: list[Video], start_rate: float, segment_count: int = 20) -> tuple[Audience, collections.Counter]:
    """Emulate slow disks, which starts the fill, and add viewers. Return the audience and its total counts."""
    cluster.set_injection(cluster.storage_nodes, **SLOW_DISK)
    audience, totals = Audience(cluster), collections.Counter()
    cluster.tasks = [asyncio.ensure_future(run_arrivals(audience, videos, {"starts": start_rate}, segment_count)), asyncio.ensure_future(log_progress(cluster, audience, totals))]
    return audience, totals


async def get_status(cluster: PlaybackCluster) -> dict:
    return await asyncio.to_thread(cluster.get_status)


SMALL_CACHES = dict(storage_flags=["--storage-cache-bytes", "1MB"], gateway_flags=["--cache-bytes", "1MB"])
NO_REPLICA_FLAGS = ["--extra-copy-fraction", "0"]
