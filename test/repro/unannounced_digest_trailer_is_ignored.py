#!/usr/bin/python3
"""A chunked PUT has a Repr-Digest trailer of other bytes, and no Trailer header. It is stored. CONTROL=1 sends that header."""
import base64, hashlib, os, socket

from library.checks import IS_CONTROL, check_condition
from library.cluster import Cluster, run_main


def run_schedule(cluster: Cluster) -> None:
    cluster.create_nodes()
    body, digest = os.urandom(10000), base64.b64encode(hashlib.sha256(b"other").digest()).decode()
    announcement = "Trailer: Repr-Digest\r\n" if IS_CONTROL else ""
    head = f"PUT /v1/videos/film?segment_bytes=4096 HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {cluster.token}\r\n{announcement}Transfer-Encoding: chunked\r\n\r\n{len(body):x}\r\n"
    with socket.create_connection(("127.0.0.1", cluster.http_ports["g0"])) as connection:
        connection.sendall(head.encode() + body + f"\r\n0\r\nRepr-Digest: sha-256=:{digest}:\r\n\r\n".encode())
        status = int(connection.makefile("rb").readline().split()[1])
    check_condition(status in (400, 422), f"the upload got {status}, expected 422 or 400")


run_main(run_schedule)
