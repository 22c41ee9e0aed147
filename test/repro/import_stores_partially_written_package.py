#!/usr/bin/env python3
"""An import that overlaps `aws s3 sync` sees only the audio rendition, whose keys sort first. Once the package is complete,
`import --replace` must store it. CONTROL=1 omits the overlapping import."""
import hashlib, http.server, io, os, tarfile, threading, urllib.parse

from library.checks import IS_CONTROL, check_condition, log_message
from library.cluster import Cluster, run_main
from library.packages import build_media_playlist

OBJECTS = {}


class BucketHandler(http.server.BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def do_GET(self):
        url = urllib.parse.urlsplit(self.path)
        query, key = dict(urllib.parse.parse_qsl(url.query, True)), url.path[len("/media/"):]
        if key:
            body = OBJECTS.get(key)
        elif "location" in query:
            body = b"<LocationConstraint/>"
        else:
            prefix, entries = query.get("prefix", ""), {}
            for name in sorted(name for name in OBJECTS if name.startswith(prefix)):
                directory, separator, _ = name[len(prefix):].partition("/")
                if separator and query.get("delimiter"):
                    entries[directory] = f"<CommonPrefixes><Prefix>{prefix}{directory}/</Prefix></CommonPrefixes>"
                else:
                    entries[name] = (f"<Contents><Key>{name}</Key><Size>{len(OBJECTS[name])}</Size><ETag>\"{hashlib.md5(OBJECTS[name]).hexdigest()}\"</ETag>"
                                     "<LastModified>2020-01-01T00:00:00.000Z</LastModified></Contents>")
            body = f"<ListBucketResult><IsTruncated>false</IsTruncated>{''.join(entries.values())}</ListBucketResult>".encode()
        self.send_response(404 if body is None else 200)
        body = body or b""
        self.send_header("Content-Length", len(body))
        self.send_header("ETag", f'"{hashlib.md5(body).hexdigest()}"')
        self.send_header("Last-Modified", "Wed, 01 Jan 2020 00:00:00 GMT")
        self.end_headers()
        if self.command == "GET":
            self.wfile.write(body)

    do_HEAD = do_GET


def run_schedule(cluster: Cluster) -> None:
    os.environ.update(AWS_ACCESS_KEY_ID="local", AWS_SECRET_ACCESS_KEY="local", AWS_EC2_METADATA_DISABLED="true")
    cluster.create_nodes()
    server = http.server.ThreadingHTTPServer(("127.0.0.1", cluster.base_port + 150), BucketHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    files = {"master.m3u8": b'#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="a",URI="audio.m3u8"\n#EXT-X-STREAM-INF:BANDWIDTH=40000,AUDIO="a"\nvideo.m3u8\n'}
    for rendition in ("audio", "video"):
        segments = {f"{rendition}/{index}.ts": os.urandom(8192) for index in range(3)}
        files.update({**segments, f"{rendition}.m3u8": build_media_playlist(segments)})
    for written_prefix in ("",) if IS_CONTROL else ("audio", ""):
        OBJECTS.update({"library/episode/" + name: content for name, content in files.items() if name.startswith(written_prefix)})
        result = cluster.run_client("import", "s3://media/library", "--replace", "--endpoint", f"http://127.0.0.1:{server.server_port}", "--work-dir", cluster.directory + "/import")
        log_message(f"object_count={len(OBJECTS)} exit_status={result.returncode}", result.stdout, result.stderr)
    source = cluster.call_api("GET", "/v1/videos/episode/source")
    assert source.status == 200, f"the source returned {source.status}"
    missing_names = sorted(set(files) - set(tarfile.open(fileobj=io.BytesIO(source.body)).getnames()))
    check_condition(not missing_names, f"the stored video lacks {missing_names}, expected []")


run_main(run_schedule)
