"""The base of salvage cases that write through S3."""
import subprocess

from library.packages import build_package
from library.s3_cluster import call_s3, list_keys, put_objects
from library.salvage_cases import SalvageCase


class S3SalvageCase(SalvageCase):
    def create_bucket(self) -> None:
        if not getattr(self.cluster, "has_bucket", False):  # A second write would be compacted onto the nodes that are lost.
            self.cluster.has_bucket = bool(self.cluster.require_api("PUT", "/v1/buckets/media", {"rules": ["vod/{id}/", "files/{id}.mp4"]}))
        self.client, self.prefix, self.file_key = self.cluster.create_s3_client(), f"vod/{self.video_id}/", f"files/{self.video_id}.mp4"

    def put_package(self) -> None:
        put_objects(self.client, self.prefix, build_package(("",), 1, 100))

    def commit_package(self) -> None:
        self.put_package()
        self.cluster.require_api("POST", "/v1/buckets/media/commit", {"prefix": self.prefix})

    def put_file(self, title: str) -> None:
        path = f"{self.cluster.directory}/{title}.mp4"
        subprocess.run(["ffmpeg", "-v", "error", "-y", "-f", "lavfi", "-i", "testsrc=d=1:s=64x64:r=5", "-metadata", "title=" + title, "-pix_fmt", "yuv420p", path], check=True)
        self.client.put_object(Bucket="media", Key=self.file_key, Body=open(path, "rb").read())

    def delete_key(self, key: str) -> None:
        self.client.delete_object(Bucket="media", Key=key)

    def list_names(self) -> list[str]:
        return [key.removeprefix(self.prefix) for key in list_keys(self.client, self.prefix)]

    def get_file_status(self) -> int:
        return call_s3(self.client.get_object, Bucket="media", Key=self.file_key)[0]

    def get_start_status(self) -> int:
        record = self.cluster.get_json(self.path)
        return self.cluster.get_playback(record["playback_path"]).status if record else 404
