"""Shared set-up of the checks: a cluster of separate processes, and nginx with the configuration in deploy/nginx.

BASE_PORT (default 19000) selects 200 ports on 127.0.0.1. SOURCE_DIR (default: the current directory) is the checkout.
Exit status: 0 no violation, 1 violation, 2 set-up error. CONTROL=1 omits the trigger."""
import collections, getpass, glob, http.client, io, json, os, re, shutil, signal, socket, subprocess, sys, tarfile, tempfile, time, traceback, urllib.parse

START_TIME = time.monotonic()
VIOLATIONS = []
IS_CONTROL = os.environ.get("CONTROL") == "1"
SOURCE_DIRECTORY = os.path.abspath(os.environ.get("SOURCE_DIR", "."))
Response = collections.namedtuple("Response", "status headers body")


def log_message(*values):
    print("[%6.1f]" % (time.monotonic() - START_TIME), *values, flush=True)


def check_condition(condition, description):
    log_message("PASS" if condition else "VIOLATION", description)
    if not condition:
        VIOLATIONS.append(description)


def wait_until(predicate, timeout, interval=0.2):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if predicate():
            return True
        time.sleep(interval)
    return False


def send_request(port, method, path, body=None, headers=None, timeout=30):
    """Send one request without retries. Status 0 is a transport error."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    try:
        connection.request(method, path, body, headers or {})
        response = connection.getresponse()
        return Response(response.status, response.headers, response.read())
    except (OSError, http.client.HTTPException) as error:
        return Response(0, {}, repr(error).encode())
    finally:
        connection.close()


def parse_playlist(base_path, body):
    return [urllib.parse.urljoin(base_path, line) for line in body.decode().splitlines() if line and line[0] != "#"]


def build_archive(files):
    output = io.BytesIO()
    with tarfile.open(fileobj=output, mode="w", format=tarfile.PAX_FORMAT) as archive:
        for name, content in files.items():
            header = tarfile.TarInfo(name)
            header.size = len(content)
            archive.addfile(header, io.BytesIO(content))
    return output.getvalue()


def build_media_playlist(uris):
    return ("#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:4\n" + "".join(f"#EXTINF:4.0,\n{uri}\n" for uri in uris) + "#EXT-X-ENDLIST\n").encode()


def build_package(directories=("r0/", "r1/"), segment_count=4, segment_bytes=8192):
    """Return the files of an HLS package by path, with one rendition of random segments in each of directories."""
    files = {"master.m3u8": ("#EXTM3U\n" + "".join(f"#EXT-X-STREAM-INF:BANDWIDTH={2 * segment_bytes + index}\n{directory}index.m3u8\n" for index, directory in enumerate(directories))).encode()}
    for directory in directories:
        files[directory + "index.m3u8"] = build_media_playlist(f"{index}.ts" for index in range(segment_count))
        files.update({f"{directory}{index}.ts": os.urandom(segment_bytes) for index in range(segment_count)})
    return files


class Cluster:
    def __init__(self, binary):
        self.binary = os.path.abspath(binary)
        self.directory = tempfile.mkdtemp(prefix="vodstore-check-")
        self.credentials = self.directory + "/credentials"
        self.base_port = int(os.environ.get("BASE_PORT", 19000))
        self.proxy_port = self.base_port + 100
        self.processes, self.arguments, self.http_ports = {}, {}, {}
        self.members, self.controllers, self.gateways, self.storage_nodes = [], [], [], []

    def run_command(self, *arguments, timeout=90):
        result = subprocess.run([self.binary, *arguments], capture_output=True, text=True, timeout=timeout)
        assert result.returncode == 0, f"{arguments} returned {result.returncode}: {result.stderr}"
        return result.stdout

    def run_client(self, *arguments, timeout=120):
        environment = {**os.environ, "VODSTORE_GATEWAY": f"http://127.0.0.1:{self.http_ports['g0']}", "VODSTORE_TOKEN": self.token}
        return subprocess.run([self.binary, *arguments], capture_output=True, text=True, timeout=timeout, env=environment)

    def define_node(self, role, name, port, http_port, flags):
        self.arguments[name] = [role, "--name", name, "--credentials", self.credentials, "--listen", f"127.0.0.1:{port}",
                                "--http-listen" if role == "gateway" else "--metrics-listen", f"127.0.0.1:{http_port}", *flags]
        self.http_ports[name] = http_port
        return name

    def initialize_member(self, name):
        self.run_command("catalog", "init", "--credentials", self.credentials, "--name", name, "--data-dir", f"{self.directory}/{name}")

    def define_gateway(self, flags=(), memory="1GiB"):
        index = len(self.gateways)
        port = self.base_port + 26 + 2 * index
        self.gateways.append(self.define_node("gateway", f"g{index}", port, port + 1, ["--spool-dir", f"{self.directory}/g{index}", "--memory-bytes", memory, *flags]))
        return self.gateways[-1]

    def create_nodes(self, storage_count=12, member_count=1, gateway_count=1, gateway_flags=()):
        base = self.base_port
        self.run_command("init", "--credentials", self.credentials, "--metadata", ",".join(f"m{index}=127.0.0.1:{base + 4 * index}" for index in range(member_count)))
        self.token = [line for line in open(self.credentials + "/api-tokens").read().splitlines() if line and line[0] != "#"][0].strip()
        for index in range(member_count):
            self.members.append(self.define_node("metadata", f"m{index}", base + 4 * index, base + 4 * index + 3, ["--data-dir", f"{self.directory}/m{index}"]))
            self.initialize_member(f"m{index}")
        self.controllers.append(self.define_node("controller", "c0", base + 20, base + 21, []))
        for _ in range(gateway_count):
            self.define_gateway(gateway_flags)
        for index in range(storage_count):
            port = base + 40 + 2 * index
            self.run_command("storage", "format", f"{self.directory}/s{index}")
            self.storage_nodes.append(self.define_node("storage", f"s{index}", port, port + 1, ["--data-dir", f"{self.directory}/s{index}", "--allow-injection", "--storage-cache-bytes", "16MB"]))
        self.start_nodes(self.members)
        self.start_nodes(self.storage_nodes + self.controllers)
        self.start_nodes(self.gateways)
        assert wait_until(lambda: self.get_json("/v1/status").get("storage", {}).get("up_count") == storage_count, 30), "storage nodes are not up after 30 s"

    def start_nodes(self, names, wait=True):
        for name in names:
            with open(f"{self.directory}/{name}.log", "ab") as log_file:
                self.processes[name] = subprocess.Popen([self.binary, *self.arguments[name]], stdout=log_file, stderr=log_file, env={**os.environ, "GOMAXPROCS": "2"})
        for name in names if wait else ():
            assert wait_until(lambda: send_request(self.http_ports[name], "GET", "/readyz", timeout=2).status == 200, 60, 0.1), f"{name} is not ready after 60 s: {self.read_log(name)[-600:]}"

    def start_proxy(self, gateway_ports=None):
        """Run nginx with deploy/nginx. Only addresses and paths differ from the shipped files."""
        directory, nginx = self.directory + "/nginx", shutil.which("nginx")
        assert nginx, "nginx is not on the PATH"
        shutil.copytree(SOURCE_DIRECTORY + "/deploy/nginx", directory)
        ports = gateway_ports or [self.http_ports[name] for name in self.gateways]
        site = re.sub(r".*127\.0\.0\.1:8080.*\n", lambda line: "".join(line[0].replace(":8080", f":{port}") for port in ports), open(directory + "/vodstore.conf").read())
        site = site.replace("listen 8000", f"listen 127.0.0.1:{self.proxy_port}").replace("/var/cache/nginx-vodstore", "cache")
        for path in glob.glob(directory + "/vodstore/*.conf"):
            text = open(path).read().replace("/etc/nginx/vodstore", self.credentials)
            open(path, "w").write(text)
        module_directory = re.search(r"--modules-path=(\S+)", subprocess.run([nginx, "-V"], capture_output=True, text=True).stderr)[1]
        temporary_paths = "".join(f"{module}_temp_path {module};\n" for module in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
        open(directory + "/nginx.conf", "w").write(
            f"load_module {module_directory}/ngx_http_js_module.so; daemon off; pid nginx.pid; user {getpass.getuser()}; worker_processes 2; error_log ../nginx.log warn;\n"
            f"events {{ worker_connections 2048; }} http {{ log_format upstream '$status $upstream_addr $request_uri'; access_log ../nginx-access.log upstream;\n{temporary_paths}{site}}}\n")
        self.processes["nginx"] = subprocess.Popen([nginx, "-p", directory, "-c", "nginx.conf", "-e", "../nginx.log"])
        assert wait_until(lambda: send_request(self.proxy_port, "GET", "/").status == 404, 10), "nginx does not listen after 10 s: " + self.read_log("nginx")

    def read_log(self, name):
        return open(f"{self.directory}/{name}.log", errors="replace").read()

    def signal_nodes(self, names, signal_number):
        for name in names:
            self.processes[name].send_signal(signal_number)

    def stop_nodes(self, names, signal_number=signal.SIGKILL):
        names = [name for name in names if name in self.processes]
        for name in names:
            self.processes[name].send_signal(signal.SIGTERM if name == "nginx" else signal_number)
        for name in names:
            self.processes.pop(name).wait()

    def call_api(self, method, path, body=None, gateway="g0", headers=None, token=None, timeout=60):
        if isinstance(body, dict):
            body = json.dumps(body)
        return send_request(self.http_ports[gateway], method, path, body, {"Authorization": "Bearer " + (token or self.token), **(headers or {})}, timeout)

    def get_json(self, path, gateway="g0"):
        response = self.call_api("GET", path, gateway=gateway)
        return json.loads(response.body) if response.status == 200 else {}

    def upload_video(self, video_id, content, query="", gateway="g0"):
        response = self.call_api("PUT", f"/v1/videos/{video_id}{query}", build_archive(content) if isinstance(content, dict) else content, gateway)
        assert response.status == 201, f"upload of {video_id} returned {response.status}: {response.body}"
        return json.loads(response.body)

    def get_file_link(self, video_id, file_path):
        return self.get_json(f"/v1/videos/{video_id}/link?type=file&file={urllib.parse.quote(file_path, safe='')}")["path"]

    def start_stream(self, playback_path, port=None):
        """Return the prefix /play/{id}/{version}/{token} of a new stream."""
        response = send_request(port or self.http_ports["g0"], "GET", playback_path)
        assert response.status == 200, f"start returned {response.status}: {response.body}"
        return "/".join(parse_playlist(playback_path, response.body)[0].split("/")[:5])


def run_all_modes(modes):
    """Unless MODE is set, run the script once for each of modes and exit: with 1 after any violation, else with 2 after any error."""
    if "MODE" in os.environ:
        if os.environ["MODE"] in modes:
            return
        print(f"MODE is {os.environ['MODE']!r}, expected one of {modes}", file=sys.stderr)
        sys.exit(2)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    exit_statuses = []
    for mode in modes:
        log_message(f"MODE={mode}")
        process = subprocess.Popen([sys.executable, *sys.argv], env={**os.environ, "MODE": mode})
        try:
            exit_statuses.append(process.wait())
        finally:
            process.terminate()
            process.wait()
    log_message("exit status by mode:", dict(zip(modes, exit_statuses)))
    sys.exit(1 if 1 in exit_statuses else 2 if any(exit_statuses) else 0)


def run_main(schedule):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    cluster, exit_status = Cluster(sys.argv[1]), 2
    try:
        schedule(cluster)
        exit_status = 1 if VIOLATIONS else 0
    except Exception:
        traceback.print_exc()
    finally:
        cluster.stop_nodes(list(cluster.processes))
        if os.environ.get("LOG_DIRECTORY"):
            os.makedirs(os.environ["LOG_DIRECTORY"], exist_ok=True)
            for path in glob.glob(cluster.directory + "/*.log"):
                shutil.copy(path, os.environ["LOG_DIRECTORY"])
        shutil.rmtree(cluster.directory, ignore_errors=True)
        log_message(f"exit_status={exit_status} violation_count={len(VIOLATIONS)}")
        sys.stderr.flush()
        os._exit(exit_status)
