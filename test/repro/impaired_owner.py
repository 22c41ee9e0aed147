#!/usr/bin/env python3
"""Viewers whose requests reach healthy gateways do not suffer from the gateway that owns their streams.
g0 starts all streams and has a backlog of its own, and g1 and g2 receive their requests. g0 then runs for parts of the time,
and has no descriptors for restarted storage nodes. No request may fail or take over MAX_SECONDS, and 99% take at most 2 s."""
import asyncio, contextlib, random, resource, signal, time
from typing import AsyncIterator

from library.audience import Connection, PlaybackCluster, Video, get_segment, run_playback_main
from library.checks import check_condition, log_message

STREAM_COUNT, PHASE_SECONDS, MAX_SECONDS = 150, 14, 4


async def play_stream(cluster: PlaybackCluster, video: Video, paths: list[str], gateways: list[str], interval: float, results: list[tuple[float, bool]]) -> None:
    connections, index = [Connection(cluster.http_ports[name]) for name in gateways], random.randrange(len(paths))
    while True:
        await asyncio.sleep(random.uniform(0, 2 * interval))
        started_at, index = time.monotonic(), (index + 1) % len(paths)
        status, body = await random.choice(connections).send_get(paths[index], 10)
        results.append((time.monotonic() - started_at, status == 200 and body == get_segment(video, index)))


@contextlib.asynccontextmanager
async def throttle_owner(cluster: PlaybackCluster, run_seconds: float, period_seconds: float, silent_count: int = 0) -> AsyncIterator[None]:
    async def alternate() -> None:
        while True:
            cluster.signal_nodes(["g0"], signal.SIGSTOP)
            await asyncio.sleep(period_seconds - run_seconds)
            cluster.signal_nodes(["g0"], signal.SIGCONT)
            await asyncio.sleep(run_seconds)

    cluster.signal_nodes(cluster.storage_nodes[:silent_count], signal.SIGSTOP)
    task = asyncio.ensure_future(alternate())
    yield
    task.cancel()
    cluster.signal_nodes(["g0", *cluster.storage_nodes[:silent_count]], signal.SIGCONT)


@contextlib.asynccontextmanager
async def exhaust_descriptors(cluster: PlaybackCluster, restart_count: int) -> AsyncIterator[None]:
    pid = cluster.processes["g0"].pid
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limits[1]))

    def restart_nodes() -> None:
        for name in cluster.storage_nodes[:restart_count]:
            cluster.stop_nodes([name])
            cluster.start_nodes([name])
            time.sleep(1)  # The healthy gateways connect again.

    restarts = asyncio.ensure_future(asyncio.to_thread(restart_nodes))
    yield
    await restarts
    resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)


async def run_schedule(cluster: PlaybackCluster) -> None:
    cluster.create_nodes(16, gateway_count=3, gateway_flags=("--cache-bytes", "0"))
    videos = [cluster.upload_scaled_video(f"v{index}", 200) for index in range(10)]
    results: list[tuple[float, bool]] = []
    streams = [(video, cluster.open_stream(video.playback_path)) for video in random.choices(videos, k=STREAM_COUNT + 32)]
    tasks = [asyncio.ensure_future(play_stream(cluster, *stream, ["g1", "g2"], 2, results)) for stream in streams[:STREAM_COUNT]]
    tasks += [asyncio.ensure_future(play_stream(cluster, *stream, ["g0"], 0.1, [])) for stream in streams[STREAM_COUNT:]]
    faults = {f"{run_ms} of {period_ms} ms": throttle_owner(cluster, run_ms / 1000, period_ms / 1000) for run_ms, period_ms in [(3, 30), (3, 90), (20, 300), (20, 800), (300, 2000)]}
    faults |= {"3 of 90 ms, 4 silent nodes": throttle_owner(cluster, 0.003, 0.09, 4), "no descriptors": exhaust_descriptors(cluster, 7)}
    for name, fault in faults.items():
        while not await asyncio.to_thread(cluster.is_ready, "g0"):
            await asyncio.sleep(0.5)
        await asyncio.sleep(3)
        results.clear()
        async with fault:
            await asyncio.sleep(PHASE_SECONDS)
        await asyncio.sleep(2)
        seconds, failure_count = sorted(duration for duration, _ in results), sum(not is_correct for _, is_correct in results)
        median, p99 = seconds[len(seconds) // 2], seconds[len(seconds) * 99 // 100]
        summary = f"{name}: {len(seconds)} requests, {failure_count} failed, median {median:.2f} s, p99 {p99:.2f} s, longest {seconds[-1]:.2f} s"
        log_message(summary)
        check_condition(failure_count == 0 and p99 <= 2 and seconds[-1] <= MAX_SECONDS, summary)


run_playback_main(run_schedule)
