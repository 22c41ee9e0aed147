#!/usr/bin/env python3
"""Two gateways are behind nginx with `random two least_conn`. g0 gets SIGTERM and is started again, or is paused for 12 s
(MODE=pause). From that moment, g1, which has to take its requests, runs for 30 ms of every 230 for 3 s. g1 must refuse no
connection, because g0 cannot serve. CONTROL=1 does not slow g1."""
import asyncio, getpass, os, random, signal, subprocess, time

from library.audience import Audience, PlaybackCluster, format_counts, run_playback_main
from library.checks import IS_CONTROL, check_condition, log_message, run_all_modes, wait_until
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


def throttle_gateway(cluster: PlaybackCluster, name: str, seconds: float) -> None:
    started_at = time.monotonic()
    while time.monotonic() < started_at + seconds:
        cluster.signal_nodes([name], signal.SIGSTOP)
        time.sleep(0.2)
        cluster.signal_nodes([name], signal.SIGCONT)
        time.sleep(0.03)
    log_message(f"{name} was slow for {time.monotonic() - started_at:.1f} s")


def interrupt_gateway(cluster: PlaybackCluster, name: str) -> None:
    if os.environ["MODE"] == "pause":
        cluster.signal_nodes([name], signal.SIGSTOP)
        time.sleep(12)
        cluster.signal_nodes([name], signal.SIGCONT)
    else:
        cluster.stop_nodes([name], signal.SIGTERM)
        log_message(f"{name} has exited")
        cluster.start_nodes([name])
    log_message(f"{name} runs again")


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
    for _ in range(10 if os.environ["MODE"] == "restart" else 2):  # About 3 restarts of 10 show the bug.
        starts = audience.add_viewers(lambda: random.choice(videos), 140, 10, segment_count=3)
        await asyncio.gather(starts, asyncio.to_thread(interrupt_gateway, cluster, "g0"), asyncio.to_thread(throttle_gateway, cluster, "g1", 0 if IS_CONTROL else 3))
        log_lines = cluster.read_log("nginx").splitlines()
        refusal_count = sum("Connection refused" in line and f"upstream: \"http://127.0.0.1:{cluster.http_ports['g1']}/" in line for line in log_lines)
        log_message(format_counts(audience.take_counts()), "no live upstreams:", sum("no live upstreams" in line for line in log_lines))
        if refusal_count or IS_CONTROL:
            break
    check_condition(refusal_count == 0, f"g1 has refused {refusal_count} connections, expected 0")


run_all_modes(["restart", "pause"])
run_playback_main(run_schedule)
