#!/usr/bin/env python3
"""Gateways at their limit on descriptors must keep serving.
Two gateways may open 500 files each, and serve 600 viewers with one connection each. One gateway then stops
answering, and its viewers move to the other. With CONTROL=1 the limit is 5,000.
A gateway may refuse starts to keep descriptors free, with any 503 within MAX_REFUSAL_SECONDS, but must still admit some."""
import asyncio, random, signal

from library.audience import Audience, PlaybackCluster, format_counts, observe_audience, run_playback_main
from library.checks import IS_CONTROL, check_condition

MAX_REFUSAL_SECONDS = 3


async def run_schedule(cluster: PlaybackCluster) -> None:
    cluster.command_prefixes["g0"] = cluster.command_prefixes["g1"] = ["prlimit", f"--nofile={5000 if IS_CONTROL else 500}"]
    cluster.create_nodes(12, gateway_count=2)
    videos = [cluster.upload_scaled_video(f"v{index}", 200) for index in range(10)]
    audience = Audience(cluster, is_refusal=lambda status, body, seconds: status == 503 and seconds <= MAX_REFUSAL_SECONDS)
    gateways = list(cluster.gateways)
    audience.select_gateway = lambda: gateways[int(asyncio.current_task().get_name().split("-")[1]) * 2654435761 // 65536 % len(gateways)]
    asyncio.ensure_future(audience.add_viewers(lambda: random.choice(videos), 3000, 15, segment_count=18))
    await observe_audience(cluster, audience, 50, "two gateways")
    cluster.signal_nodes([gateways.pop()], signal.SIGSTOP)
    await observe_audience(cluster, audience, 30, "failover")
    counts = await observe_audience(cluster, audience, 40, "one gateway")
    check_condition(counts["timeouts"] + counts["errors"] + counts["failed_starts"] == 0, f"from 30 s after the loss: {format_counts(counts)}, expected no timeouts, errors or failed_starts")
    check_condition(counts["admitted"] > 0 and counts["segments"] > 0, f"from 30 s after the loss: admitted={counts['admitted']} segments={counts['segments']}, expected both above 0")


run_playback_main(run_schedule)
