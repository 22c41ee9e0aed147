#!/usr/bin/env python3
"""Two gateways are behind nginx with `random two least_conn`, as the manual recommends. g1 runs for 30 ms of every 230
until it refuses connections, and then runs normally. g0, which now gets all requests, is slowed likewise for 3 s.
nginx must keep a gateway. CONTROL=1 slows only g1."""
import asyncio, getpass, random, signal, subprocess, time
from typing import Callable

from library.audience import Audience, PlaybackCluster, format_counts, run_playback_main
from library.checks import IS_CONTROL, check_condition, log_message, wait_until
from library.cluster import send_request


def start_balancer(cluster: PlaybackCluster) -> None:
    servers = "".join(f"server 127.0.0.1:{cluster.http_ports[name]}; " for name in cluster.gateways)
    temporary_paths = "".join(f"{module}_temp_path {module}; " for module in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    with open(cluster.directory + "/nginx.conf", "w") as config_file:
        config_file.write(f"""daemon off; pid nginx.pid; user {getpass.getuser()}; worker_rlimit_nofile 16384; error_log nginx.log warn;
events {{ worker_connections 8192; }}
http {{ access_log off; {temporary_paths}
    upstream gateways {{ zone gateways 1m; random two least_conn; {servers} keepalive 64; }}
    server {{ listen 127.0.0.1:{cluster.proxy_port}; location / {{ proxy_pass http://gateways; proxy_http_version 1.1; proxy_set_header Connection ""; }} }}
}}""")
    cluster.processes["nginx"] = subprocess.Popen(["nginx", "-p", cluster.directory, "-c", "nginx.conf", "-e", "nginx.log"])
    assert wait_until(lambda: send_request(cluster.proxy_port, "GET", "/readyz").status == 200, 10), "nginx does not answer after 10 s"


def throttle_gateway(cluster: PlaybackCluster, name: str, seconds: float, should_stop: Callable[[], bool] = lambda: False) -> None:
    started_at = time.monotonic()
    while time.monotonic() < started_at + seconds and not should_stop():
        cluster.signal_nodes([name], signal.SIGSTOP)
        time.sleep(0.2)
        cluster.signal_nodes([name], signal.SIGCONT)
        time.sleep(0.03)
    log_message(f"{name} was slow for {time.monotonic() - started_at:.1f} s")


async def run_schedule(cluster: PlaybackCluster) -> None:
    cluster.create_nodes(12, gateway_count=2, gateway_flags=["--cache-bytes", "0"])  # As for a long tail, most requests miss the cache.
    videos = [cluster.upload_scaled_video(f"video-{index}", 300, 1024) for index in range(10)]
    start_balancer(cluster)
    cluster.http_ports.update(nginx=cluster.proxy_port)
    cluster.gateways.append("nginx")
    audience = Audience(cluster)
    audience.select_gateway = lambda: "nginx"
    await audience.add_viewers(lambda: random.choice(videos), 1400, 100)
    await asyncio.sleep(5)
    log_message("before:", format_counts(audience.take_counts()))
    starts = asyncio.ensure_future(audience.add_viewers(lambda: random.choice(videos), 140, 10))
    await asyncio.to_thread(throttle_gateway, cluster, "g1", 3, lambda: "Connection refused" in cluster.read_log("nginx"))
    if not IS_CONTROL:
        await asyncio.to_thread(throttle_gateway, cluster, "g0", 3)
    await starts
    counts, outage_lines = audience.take_counts(), [line for line in cluster.read_log("nginx").splitlines() if "no live upstreams" in line]
    log_message("after:", format_counts(counts), "no live upstreams:", len(outage_lines), [line[11:19] for line in outage_lines[:1] + outage_lines[-1:]])
    log_message("seconds of refusal:", [cluster.get_metrics(name)["vodstore_gateway_excess_load_seconds_total"] for name in ("g0", "g1")])
    check_condition(counts["errors"] + counts["failed_starts"] == 0, f"errors={counts['errors']} failed_starts={counts['failed_starts']}, expected 0")


run_playback_main(run_schedule)
