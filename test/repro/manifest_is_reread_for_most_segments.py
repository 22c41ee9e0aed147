#!/usr/bin/python3
"""Once a gateway's viewers watch more long films than its manifest cache holds, most segments cost a catalog lookup and a manifest read.

7 gateways with --memory-bytes 1GiB have sticky viewers, each of whom plays another 2-hour ladder in order. Admission accepts
the viewers that exceed the cache, and the disk time of all the others then rises beyond the reserve.
CONTROL=1 has as many viewers, but the later ones select films that their gateway already serves.
"""
import asyncio, collections, concurrent.futures, time

from library.films import build_film
from library.audience import Audience, PlaybackCluster, Video, format_counts, run_playback_main
from library.checks import IS_CONTROL, check_condition, log_message

GATEWAY_COUNT, FIRST_FILM_COUNT, FILM_COUNT = 7, 50, 72
SEGMENT_BYTES = 500
# Hard disks at a fifth of their speed. A block of 76 bytes stands for a fragment of a segment at 5 Mbit/s.
SLOWDOWN, BYTE_SCALE = 5, 76 / 312_500
DISK = dict(channels=1, shift_ms=7.5 * SLOWDOWN, exp_mean_ms=2.5 * SLOWDOWN, bytes_per_second=200e6 * BYTE_SCALE / SLOWDOWN, metadata_byte_scale=BYTE_SCALE)
COUNTERS = {"manifest_reads": "vodstore_gateway_manifest_reads_total", "catalog_lookups": "vodstore_gateway_catalog_lookups_total", "gateway_cpu_seconds": "process_cpu_seconds_total"}


def read_counters(cluster: PlaybackCluster) -> collections.Counter:
    totals = collections.Counter(disk_seconds=cluster.measure_disk_busy_time())
    for metrics in map(cluster.get_metrics, cluster.gateways):
        totals.update({name: metrics[metric] for name, metric in COUNTERS.items()})
    return totals


async def observe_audiences(cluster: PlaybackCluster, audiences: list[Audience], seconds: int, label: str) -> collections.Counter:
    total, previous = collections.Counter(), await asyncio.to_thread(read_counters, cluster)
    for _ in range(seconds // 20):
        await asyncio.sleep(20)
        current = await asyncio.to_thread(read_counters, cluster)
        counts, previous = sum((audience.take_counts() for audience in audiences), current - previous), current
        counts["viewer_seconds"] = 20 * sum(len(audience.tasks) for audience in audiences)
        log_message(f"{label}: disk_utilization={counts.pop('disk_seconds', 0) / 20:.2f}", format_counts(counts))
        total.update(counts)
    return total


async def admit_viewers(audience: Audience, videos: list[Video], interval: float) -> None:
    """Start one viewer of each video, and repeat a refused start."""
    for video in videos:
        expected_count = len(audience.tasks) + 1
        while len(audience.tasks) < expected_count:
            audience.add_viewer(video, first_index=None)
            await asyncio.sleep(interval)


async def run_schedule(cluster: PlaybackCluster) -> None:
    cluster.create_nodes(gateway_count=GATEWAY_COUNT)
    archive, files = build_film(1800, SEGMENT_BYTES)
    content = b"".join(data for path, data in files.items() if path.startswith("video_2160p/segment"))
    with concurrent.futures.ThreadPoolExecutor(3) as executor:
        records = list(executor.map(lambda index: cluster.upload_video(f"film{index}", archive), range(FILM_COUNT)))
    videos = [Video(record["id"], record["playback_path"], content, SEGMENT_BYTES) for record in records]
    cluster.set_injection(cluster.storage_nodes, **DISK)
    time.sleep(3)
    audiences = [Audience(cluster) for _ in cluster.gateways]
    for audience, gateway in zip(audiences, cluster.gateways):
        audience.select_gateway = lambda gateway=gateway: gateway
    later_videos = videos[:FILM_COUNT - FIRST_FILM_COUNT] if IS_CONTROL else videos[FIRST_FILM_COUNT:]
    starts = asyncio.gather(*(admit_viewers(audience, videos[:FIRST_FILM_COUNT], 1.5) for audience in audiences))
    await observe_audiences(cluster, audiences, 100, f"{FIRST_FILM_COUNT} films")
    await starts
    starts = [asyncio.ensure_future(admit_viewers(audience, later_videos, 0.2)) for audience in audiences]
    await observe_audiences(cluster, audiences, 20, "later viewers start")
    for task in starts:
        task.cancel()
    counts = await observe_audiences(cluster, audiences, 80, "no further start")
    log_message(f"{counts['timeouts']} requests timed out after 10 s, and {counts['segments']} succeeded")
    lookups = counts["catalog_lookups"] / counts["segments"]
    check_condition(lookups < 0.1, f"running streams cause {lookups:.2f} catalog lookups and {counts['manifest_reads'] / counts['segments']:.2f} manifest reads for each segment, expected one for each stream")


run_playback_main(run_schedule)
