#!/usr/bin/env python3
"""nginx balances viewers over two gateways, and sends a client's /v1/uploads/ requests to one, as the manual says. That
gateway runs for 30 ms of every 230 for 3 s. Every chunk of a tus upload must be accepted. CONTROL=1 does not slow it."""
import asyncio, base64, getpass, os, random, signal, subprocess, time

from library.audience import Audience, PlaybackCluster, run_playback_main
from library.checks import IS_CONTROL, check_condition, log_message, wait_until
from library.cluster import Response, send_request

CHUNK_BYTES, CHUNK_COUNT = 65536, 60


def start_balancer(cluster: PlaybackCluster) -> None:
    servers = "".join(f"server 127.0.0.1:{cluster.http_ports[name]}; " for name in cluster.gateways)
    temporary_paths = "".join(f"{module}_temp_path {module}; " for module in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    with open(cluster.directory + "/nginx.conf", "w") as config_file:
        config_file.write(f"""daemon off; pid nginx.pid; user {getpass.getuser()}; worker_rlimit_nofile 16384; error_log nginx.log warn;
events {{ worker_connections 8192; }}
http {{ access_log off; {temporary_paths}
    upstream gateways {{ zone gateways 1m; random two least_conn; {servers} keepalive 64; }}
    upstream uploads {{ zone uploads 1m; ip_hash; {servers} }}
    server {{ listen 127.0.0.1:{cluster.proxy_port}; proxy_http_version 1.1; proxy_set_header Connection ""; add_header X-Gateway $upstream_addr always;
        location / {{ proxy_pass http://gateways; }} location /v1/uploads/ {{ proxy_pass http://uploads; }} }}
}}""")
    cluster.processes["nginx"] = subprocess.Popen(["nginx", "-p", cluster.directory, "-c", "nginx.conf", "-e", "nginx.log"])
    assert wait_until(lambda: send_request(cluster.proxy_port, "GET", "/readyz").status == 200, 10), "nginx does not answer after 10 s"


def send_tus(cluster: PlaybackCluster, method: str, path: str, headers: dict[str, str], body: bytes | None = None) -> Response:
    return send_request(cluster.proxy_port, method, path, body, {"Authorization": "Bearer " + cluster.token, "Tus-Resumable": "1.0.0", **headers})


def send_chunks(cluster: PlaybackCluster, path: str) -> None:
    for index in range(CHUNK_COUNT):
        response = send_tus(cluster, "PATCH", path, {"Upload-Offset": str(index * CHUNK_BYTES), "Content-Type": "application/offset+octet-stream"}, os.urandom(CHUNK_BYTES))
        if response.status != 204:
            log_message(response.body, "HEAD then returns", send_tus(cluster, "HEAD", path, {}).status)
            break
        time.sleep(0.05)
    check_condition(response.status == 204, f"chunk {index} returned {response.status}, expected 204")


async def run_schedule(cluster: PlaybackCluster) -> None:
    cluster.create_nodes(12, gateway_count=2, gateway_flags=["--cache-bytes", "0"])  # As for a long tail, most requests miss the cache.
    videos = [cluster.upload_scaled_video(f"video-{index}", 300, 1024) for index in range(10)]
    start_balancer(cluster)
    audience = Audience(cluster)
    audience.select_gateway = lambda: "nginx"
    cluster.http_ports.update(nginx=cluster.proxy_port)
    cluster.gateways.append("nginx")
    await audience.add_viewers(lambda: random.choice(videos), 1400, 100)
    metadata = f"id {base64.b64encode(b'upload').decode()},segment_bytes {base64.b64encode(b'65536').decode()}"
    created = send_tus(cluster, "POST", "/v1/uploads/", {"Upload-Length": str(CHUNK_COUNT * CHUNK_BYTES), "Upload-Metadata": metadata})
    assert created.status == 201, f"the POST returned {created.status}: {created.body}"
    name = next(name for name in cluster.gateways if created.headers["X-Gateway"].endswith(f":{cluster.http_ports[name]}"))
    upload = asyncio.ensure_future(asyncio.to_thread(send_chunks, cluster, created.headers["Location"]))
    for _ in range(0 if IS_CONTROL else 13):
        cluster.signal_nodes([name], signal.SIGSTOP)
        await asyncio.sleep(0.2)
        cluster.signal_nodes([name], signal.SIGCONT)
        await asyncio.sleep(0.03)
    await upload


run_playback_main(run_schedule)
