#!/usr/bin/env python3
"""Gateways with the HTTPS certificate of docs/deployment.md serve viewers through deploy/nginx, after the step of docs/access.md."""
import ssl, subprocess, time, urllib.request

from library import nginx
from library.checks import IS_CONTROL, check_condition, log_message, wait_until
from library.cluster import Cluster, run_main, send_request


def run_schedule(cluster):
    cluster.create_nodes()
    playback_path = cluster.upload_random_video("pilot")["playback_path"]
    replacements = {}
    if not IS_CONTROL:
        certificate, key = cluster.directory + "/https.crt", cluster.directory + "/https.key"
        subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-keyout", key, "-out", certificate, "-subj", "/CN=gateway", "-addext", "subjectAltName=IP:127.0.0.1,DNS:video.example.com"], check=True, capture_output=True)
        cluster.stop_nodes(["g0"])
        cluster.arguments["g0"] += ["--tls-certificate", certificate, "--tls-key", key]
        cluster.start_nodes(["g0"], wait=False)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=certificate)))

        def is_playing_directly():
            try:
                return opener.open(f"https://127.0.0.1:{cluster.http_ports['g0']}{playback_path}", timeout=5).status == 200
            except OSError:
                return False

        assert wait_until(is_playing_directly, 30, 0.5), "the gateway starts no stream over HTTPS"
        replacements = {"#https ": "", "http://vodstore_": "https://vodstore_", "/etc/ssl/certs/ca-certificates.crt": certificate}
    nginx.start_proxy(cluster, replacements=replacements)
    time.sleep(1)
    statuses = [send_request(cluster.proxy_port, "GET", path).status for path in (playback_path, "/watch")]
    log_message(cluster.read_log("nginx")[-400:])
    check_condition(statuses == [200, 200], f"a start and /watch returned {statuses} through nginx, expected 200")


run_main(run_schedule)
