#!/usr/bin/env python3
"""The shipped nginx configuration must start in front of HTTP gateways on a host without /etc/ssl/certs/ca-certificates.crt.

The script replaces that path by an absent one. Requires nginx. CONTROL=1 keeps the path."""
import library.nginx
from library.checks import IS_CONTROL, check_condition
from library.cluster import Cluster, run_main


def run_schedule(cluster: Cluster) -> None:
    replacements = {} if IS_CONTROL else {"/etc/ssl/certs/ca-certificates.crt": cluster.directory + "/absent.crt"}
    try:
        library.nginx.start_proxy(cluster, [cluster.base_port], replacements)
    except AssertionError as error:
        if "SSL_CTX_load_verify_locations" not in str(error):
            raise
        check_condition(False, str(error))


run_main(run_schedule)
