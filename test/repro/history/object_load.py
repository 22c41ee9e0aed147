"""Clients of the S3 endpoint. Each key is a register, which lookups, listings and the archives of commits read, and which a commit leaves unchanged."""
import datetime, hashlib, hmac, io, json, os, re, tarfile, time, urllib.parse
from cluster_library import *
from history_load import Load

BUCKET, ENTRY_NAME, REGISTER_NAMES = "media", "r0/index.m3u8", ("r0/0.ts", "a.bin", "b.bin")
compute_md5 = lambda content: hashlib.md5(content).hexdigest()


def sign_request(token: str, host: str, method: str, path: str, query: str) -> dict[str, str]:
    """Return the headers of SigV4. query must be in canonical form."""
    compute_hmac = lambda key, text: hmac.digest(key, text.encode(), "sha256")
    digest, timestamp = hashlib.sha256(token.encode()).hexdigest().encode(), datetime.datetime.now(datetime.timezone.utc).strftime("%Y%m%dT%H%M%SZ")
    headers, scope = {"host": host, "x-amz-content-sha256": "UNSIGNED-PAYLOAD", "x-amz-date": timestamp}, f"{timestamp[:8]}/us-east-1/s3/aws4_request"
    request = "\n".join([method, path, query, *(f"{name}:{value}" for name, value in headers.items()), "", ";".join(headers), "UNSIGNED-PAYLOAD"])
    key = b"AWS4" + compute_hmac(digest, "S3 secret access key").hex()[:40].encode()
    for text in [*scope.split("/"), f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{hashlib.sha256(request.encode()).hexdigest()}"]:
        key = compute_hmac(key, text)
    access_key_id = compute_hmac(digest, "S3 access key ID").hex()[:20].upper()
    return {**headers, "Authorization": f"AWS4-HMAC-SHA256 Credential={access_key_id}/{scope}, SignedHeaders={';'.join(headers)}, Signature={key.hex()}"}


def send_signed_request(cluster: Cluster, gateway: str, method: str, key: str, body: bytes | None = None, query: str = "") -> Response:
    path = f"/{BUCKET}/{key}".rstrip("/")
    headers = sign_request(cluster.token, f"{cluster.addresses[gateway]}:{S3_PORT}", method, path, query)
    return cluster.send_request(gateway, method, path + (query and "?" + query), body, headers, timeout=75, port=S3_PORT)


def create_bucket(cluster: Cluster) -> None:
    response = cluster.send_request("g0", "PUT", f"/v1/buckets/{BUCKET}", json.dumps({"rules": ["vod/{id}/", "files/{id}.mp4"]}))
    assert response.status in (200, 201), f"creating the bucket returned {response.status}: {response.body}"


class ObjectLoad:
    """A prefix lives for a few commits, until shortly after the deletion of its entry. The ID of an operation is its key."""

    def __init__(self, load: Load, movie: bytes) -> None:
        self.load, self.cluster, self.random, self.movie = load, load.cluster, load.random, movie
        self.video_id, self.file_id, self.digests_by_tag, self.digests_by_sha256 = None, "file-0", {}, {}
        create_bucket(self.cluster)

    def send_request(self, kind: str, key: str, method: str, body: bytes | None = None, query: str = "", **fields: object) -> tuple[dict, Response]:
        gateway = self.load.select_gateway()
        return self.load.record_request(kind, key, gateway, lambda: send_signed_request(self.cluster, gateway, method, "" if kind == "s3_list" else key, body, query), **fields)

    def record_read(self, operation: dict, key: str, digest: str | None, **fields: object) -> None:
        self.load.operations.append({**operation, "kind": "s3_get", "id": key, "status": 200 if digest else 404, "digest": digest, "source": operation["kind"], **fields})

    def put_object(self, key: str, content: bytes) -> int:
        digest = compute_md5(content)
        self.digests_by_tag[compute_md5(bytes.fromhex(digest)) + "-1"] = self.digests_by_sha256[hashlib.sha256(content).hexdigest()] = digest
        if self.random.random() < 0.85:
            return self.send_request("s3_put", key, "PUT", content, digest=digest)[1].status
        response = self.send_request("s3_multipart", key, "POST", b"", "uploads=")[1]
        if response.status == 200:
            query = "uploadId=" + re.search(r"<UploadId>(.*?)<", response.body.decode())[1]
            response = self.send_request("s3_multipart", key, "PUT", content, "partNumber=1&" + query)[1]
        if response.status == 200:
            body = f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{digest}</ETag></Part></CompleteMultipartUpload>"
            response = self.send_request("s3_put", key, "POST", body.encode(), query, digest=digest)[1]
        return response.status

    def get_object(self, key: str) -> None:
        operation, response = self.send_request("s3_get", key, "GET")
        operation["digest"] = compute_md5(response.body) if response.status == 200 else None

    def list_objects(self, prefix: str, names: tuple[str, ...]) -> None:
        operation, response = self.send_request("s3_list", prefix, "GET", None, "list-type=2&prefix=" + urllib.parse.quote(prefix, safe=""))
        tags = dict(re.findall(r"<Key>(.*?)</Key>", entry)[:1] + re.findall(r"<ETag>.*?([0-9a-f]{32}(?:-1)?)", entry) for entry in re.findall("<Contents>(.*?)</Contents>", response.body.decode()))
        for name in names if response.status == 200 else ():
            tag = tags.get(prefix + name)
            self.record_read(operation, prefix + name, self.digests_by_tag.get(tag, tag))

    def commit_prefix(self, video_id: str) -> None:
        commit, response = self.send_request("s3_commit", f"vod/{video_id}/_COMMIT", "PUT", b"")
        if response.status == 200:
            download, response = self.load.send_request("s3_source", f"vod/{video_id}/", "GET", f"/v1/videos/{video_id}/source")
            digests = {}
            if response.status == 200:
                archive = tarfile.open(fileobj=io.BytesIO(response.body))
                digests = {member.name: compute_md5(archive.extractfile(member).read()) for member in archive}
            for name in {200: REGISTER_NAMES + (ENTRY_NAME,), 404: (ENTRY_NAME,)}.get(response.status, ()):
                self.record_read(download, f"vod/{video_id}/{name}", digests.get(name), start=commit["start"])

    def run_prefix_lifecycle(self) -> None:
        video_id = f"prefix-{next(self.load.counter):05}"
        for name, content in build_package().items():
            # With a second playlist, a first commit that follows the deletion of the entry would be valid.
            if name != "master.m3u8" and self.put_object(f"vod/{video_id}/{name}", content) != 200:
                return
        self.video_id = video_id
        time.sleep(self.random.random() * 3)
        self.send_request("s3_delete", f"vod/{video_id}/{ENTRY_NAME}", "DELETE", is_takedown=True)
        time.sleep(self.random.random())
        self.video_id = None
        self.load.send_request("s3_video", f"vod/{video_id}/", "GET", f"/v1/videos/{video_id}")

    def run_prefix_operation(self) -> None:
        if video_id := self.video_id:
            name, choice = self.random.choice(REGISTER_NAMES), self.random.random()
            key = f"vod/{video_id}/{name}"
            if choice < 0.06:
                self.commit_prefix(video_id)
            elif choice < 0.25:
                self.put_object(key, os.urandom(self.random.choice([16, 4096, 70000])))
            elif choice < 0.35 and name.endswith(".bin"):
                self.send_request("s3_delete", key, "DELETE")
            elif choice < 0.5:
                self.list_objects(f"vod/{video_id}/", REGISTER_NAMES)
            else:
                self.get_object(key)
        time.sleep(self.random.random() * 0.1)

    def run_file_operation(self) -> None:
        """The video of a single file has the same register as its key."""
        if self.random.random() < 0.02:
            self.file_id = f"file-{next(self.load.counter):05}"
        video_id, choice = self.file_id, self.random.random()
        key = f"files/{video_id}.mp4"
        if choice < 0.25:
            self.put_object(key, self.movie + b"\0\0\0\x18free" + os.urandom(16))
        elif choice < 0.45:
            self.send_request("s3_delete", key, "DELETE")
        elif choice < 0.55:
            self.list_objects(key, ("",))
        elif choice < 0.8:
            self.get_object(key)
        else:
            operation, response = self.load.send_request("s3_get", key, "GET", f"/v1/videos/{video_id}", source="lookup")
            operation["digest"] = self.digests_by_sha256.get(json.loads(response.body)["sha256"], "unknown") if response.status == 200 else None
        time.sleep(self.random.random() * 0.2)

    def list_clients(self) -> list:
        return [self.run_prefix_lifecycle] + [self.run_prefix_operation] * 4 + [self.run_file_operation] * 3
