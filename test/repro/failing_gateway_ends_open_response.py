#!/usr/bin/env python3
"""nginx must keep a file link's open response while one of 3 mock gateways fails, and end it within 10 s if all fail or refuse."""
import concurrent.futures, http.server, shutil, sys, threading, time

from library.checks import check_condition
from library.cluster import Cluster, run_main, send_request
from library.nginx import start_proxy

GATEWAY_COUNT, CHUNK_BYTES, RESPONSE_SECONDS = 3, 65536, 13


def pause_gateway():
    time.sleep(RESPONSE_SECONDS)
    return 503


def inject_fault(get_faulty_status):
    """Return a get_check_status that calls get_faulty_status for the gateway that received the first check."""
    state = {}
    return lambda index: get_faulty_status() if state.setdefault("faulty_index", index) == index else 204


def measure_response(index, get_check_status, dead_index=None, response_count=1):
    """Return the shortest response's duration in seconds, and the number of checks for each gateway."""
    check_counts = [0] * GATEWAY_COUNT

    class Handler(http.server.BaseHTTPRequestHandler):
        def log_message(self, *_):
            pass

        def do_HEAD(self):
            gateway_index = servers.index(self.server)
            check_counts[gateway_index] += 1
            self.send_response(400 if "?" in self.path else get_check_status(gateway_index))
            self.end_headers()

        def do_GET(self):
            chunk_count = 0 if self.path == "/readyz" else RESPONSE_SECONDS + 1
            self.send_response(200)
            self.send_header("Content-Length", chunk_count * CHUNK_BYTES)
            self.end_headers()
            for _ in range(chunk_count):
                self.wfile.write(bytes(CHUNK_BYTES))
                time.sleep(1)

    def read_response(_):
        started_at = time.monotonic()
        send_request(proxy.proxy_port, "GET", "/play/film/file/token/a.bin")
        return time.monotonic() - started_at

    proxy = Cluster(sys.argv[1])
    proxy.proxy_port += index
    servers = [http.server.ThreadingHTTPServer(("127.0.0.1", proxy.base_port + index * GATEWAY_COUNT + offset), Handler) for offset in range(GATEWAY_COUNT)]
    for gateway_index, server in enumerate(servers):
        server.handle_error = lambda *_: None  # nginx closes connections.
        server.socket.listen(response_count + 5)
        if gateway_index == dead_index:
            server.server_close()
        else:
            threading.Thread(target=server.serve_forever, daemon=True).start()
    try:
        start_proxy(proxy, [server.server_port for server in servers])
        with concurrent.futures.ThreadPoolExecutor(response_count) as executor:
            return min(executor.map(read_response, range(response_count))), check_counts
    finally:
        proxy.stop_nodes(["nginx"])
        shutil.rmtree(proxy.directory)


def run_schedule(_: Cluster) -> None:
    cases = [("all refuse", False, [lambda _: 404]), ("all fail", False, [lambda _: 503]), ("all are paused", False, [lambda _: pause_gateway()]),
             ("all fail slowly", False, [lambda _: time.sleep(1.4) or 503]), ("30 responses of one file", True, [lambda _: 204, None, 30])]
    cases += [("one fails", True, [inject_fault(lambda: 503)]), ("one fails slowly", True, [inject_fault(lambda: time.sleep(0.75) or 503)]),
              ("one is paused", True, [inject_fault(pause_gateway), None, 30]), ("one is dead", True, [lambda _: 204, 0, 30])]
    with concurrent.futures.ThreadPoolExecutor(len(cases)) as executor:
        futures = [executor.submit(measure_response, index, *case[2]) for index, case in enumerate(cases)]
    for (name, must_complete, _), future in zip(cases, futures):
        seconds, check_counts = future.result()
        check_condition(seconds >= RESPONSE_SECONDS if must_complete else seconds < 10, f"{name}: the response ended after {seconds:.1f} s, check_counts={check_counts}")


run_main(run_schedule)
