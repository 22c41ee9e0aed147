#!/usr/bin/env python3
"""Of two gateways, g0 leaves the balancer and keeps running, so all requests reach g1. g1 then runs for 30 ms of every 230.
It must accept connections, because the balancer has no other gateway. MODE=unready removes g0 by a file of signing keys without a valid line. CONTROL=1 stops g0."""
import asyncio, os, pathlib, random, shutil, signal, threading, time

from library.audience import Audience, PlaybackCluster, format_counts, run_playback_main
from library.checks import IS_CONTROL, check_condition, log_message, wait_until


def throttle_gateway(cluster: PlaybackCluster, stop_event: threading.Event) -> None:
    while not stop_event.is_set():
        cluster.signal_nodes(["g1"], signal.SIGSTOP)
        time.sleep(0.2)
        cluster.signal_nodes(["g1"], signal.SIGCONT)
        time.sleep(0.03)


async def run_schedule(cluster: PlaybackCluster) -> None:
    cluster.create_nodes(12, gateway_count=2, gateway_flags=["--cache-bytes", "0"])
    credentials = shutil.copytree(cluster.credentials, cluster.directory + "/g0-credentials")
    cluster.stop_nodes(["g0"], signal.SIGTERM)
    cluster.arguments["g0"][cluster.arguments["g0"].index(cluster.credentials)] = credentials
    cluster.start_nodes(["g0"])
    videos = [cluster.upload_scaled_video(f"video-{index}", 300, 1024) for index in range(10)]
    audience, stop_event = Audience(cluster), threading.Event()
    await audience.add_viewers(lambda: random.choice(videos), 1100, 100)
    audience.select_gateway = lambda: "g1"
    if IS_CONTROL:
        cluster.stop_nodes(["g0"], signal.SIGTERM)
    elif os.environ.get("MODE") == "unready":
        pathlib.Path(credentials, "signing-keys").write_text("invalid\n")
        assert await asyncio.to_thread(wait_until, lambda: not cluster.is_ready("g0"), 20), "g0 is still ready"
    await asyncio.sleep(8)
    log_message("before:", format_counts(audience.take_counts()))
    throttle = threading.Thread(target=throttle_gateway, args=(cluster, stop_event))
    throttle.start()
    await audience.add_viewers(lambda: random.choice(videos), 80, 2)
    stop_event.set()
    throttle.join()
    counts = audience.take_counts()
    log_message("throttled:", format_counts(counts), [(error[:70], count) for error, count in audience.errors.most_common(3)])
    check_condition(counts["errors"] + counts["failed_starts"] == 0, f"errors={counts['errors']} failed_starts={counts['failed_starts']}, expected 0")


run_playback_main(run_schedule)
