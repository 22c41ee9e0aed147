"""Clients of the trash, availability periods and the change log. Each write carries its number in X-Forwarded-For, which the log keeps."""
import contextlib, functools, itertools, json, math, threading, time
from typing import Callable, Iterator
from cluster_library import *
from history_load import Load, Video, generate_content
from lifecycle_checker import PERIODS

CLIENT_COUNT = 6


class LifecycleLoad:
    def __init__(self, load: Load) -> None:
        self.load, self.random, self.request_numbers, self.streams = load, load.random, itertools.count(1), []
        self.videos = [self.create_video() for _ in range(3)]
        self.cursor, self.changes, self.slots, self.is_paused = "", [], threading.Semaphore(CLIENT_COUNT), False

    def create_video(self) -> Video:
        return Video(f"lifecycle-{next(self.load.counter):05}", "small")

    def send_write(self, kind: str, video: Video, method: str, path: str, body: bytes | str | None = None, **fields: object) -> tuple[dict, Response]:
        number = next(self.request_numbers)
        return self.load.send_request(kind, video.id, method, path, body, {"X-Forwarded-For": str(number)}, number=number, **fields)

    def record_video(self, video: Video, operation: dict, response: Response) -> None:
        if 200 <= response.status < 300:
            record = json.loads(response.body)
            self.load.record_version(video, record)
            operation.update(version=record["version"], state=record.get("availability", {}).get("state", "available"))

    def upload_video(self, video: Video) -> None:
        content, period = generate_content("small", self.random.random()), self.random.choice([None] * 6 + list(PERIODS))
        self.load.contents[content.digest] = content
        query = "".join(f"&available_{bound}={value}" for bound, value in PERIODS.get(period, {}).items())
        self.record_video(video, *self.send_write("upload", video, "PUT", f"/v1/videos/{video.id}{content.query}{query}", content.body, digest=content.digest, period=period))

    def delete_video(self, video: Video) -> None:
        self.send_write("delete", video, "DELETE", f"/v1/videos/{video.id}")

    def undelete_video(self, video: Video) -> None:
        self.record_video(video, *self.send_write("undelete", video, "POST", f"/v1/videos/{video.id}/undelete"))

    def erase_trash(self, video: Video) -> None:
        self.send_write("erase", video, "DELETE", f"/v1/trash/{video.id}")

    def change_availability(self, video: Video) -> None:
        action = self.random.choice(["withdraw", "publish", "publish", "publish", *PERIODS])
        method, suffix, body = ("PUT", "availability", json.dumps(PERIODS[action])) if action in PERIODS else ("POST", action, None)
        operation, response = self.send_write("availability", video, method, f"/v1/videos/{video.id}/{suffix}", body, action=action)
        if response.status == 200:
            operation["state"] = json.loads(response.body)["state"]

    def get_record(self, video: Video) -> None:
        self.record_video(video, *self.load.send_request("get", video.id, "GET", f"/v1/videos/{video.id}"))

    def list_trash(self, video: Video) -> None:
        operation, response = self.load.send_request("trash", video.id, "GET", f"/v1/trash?id={video.id}")
        if response.status == 200:
            operation["versions"] = sorted(entry["version"] for entry in json.loads(response.body)["videos"])

    def start_stream(self, video: Video) -> None:
        path, path_digest = self.random.choice(video.playback_paths[-self.random.choice([1, 5, 30]):])
        operation, response = self.load.send_request("start", video.id, "GET", path, path_digest=path_digest)
        if response.status == 200:
            playlist_path = parse_playlist(path, response.body)[0]
            if content := self.load.find_content(operation, playlist_path.split("/")[3]):
                self.streams.append((video, "/".join(playlist_path.split("/")[:5]), operation["version"], content))

    def run_catalog_operation(self) -> None:
        """Replace each video after a random number of requests, so that its streams meet a lasting state."""
        index = self.random.randrange(len(self.videos))
        if self.random.random() < 0.01:
            self.videos[index] = self.create_video()
        video = self.videos[index]
        weights = {self.upload_video: 6, self.delete_video: 4, self.undelete_video: 5, self.erase_trash: 1, self.change_availability: 6, self.get_record: 8, self.list_trash: 4}
        weights[self.start_stream] = 12 if video.playback_paths else 0
        self.random.choices(list(weights), list(weights.values()))[0](video)
        time.sleep(self.random.random() * 0.1)

    def request_segment(self) -> None:
        time.sleep(self.random.random() * 0.08)
        if self.streams:
            video, prefix, version, content = self.random.choice(self.streams[-self.random.choice([10, 100, 100000]):])
            index = self.random.randrange(len(content.segments))
            operation, response = self.load.send_request("segment", video.id, "GET", f"{prefix}/0/{index}.bin", version=version)
            if response.status == 200 and response.body != bytes(content.segments[index]):
                operation["error"] = "wrong bytes"

    def read_changes(self) -> bool:
        """Append the next page to changes. Return whether it has reached the end of the log."""
        operation, response = self.load.send_request("changes", "", "GET", f"/v1/changes?limit={self.random.choice([7, 1000, 1000])}&after={self.cursor}")
        if response.status != 200:
            time.sleep(0.1)
            return False
        page = json.loads(response.body)
        self.cursor = page["cursor"]
        self.changes += [{**change, "seen_at": operation["end"]} for change in page["changes"]]
        operation.update(change_count=len(self.changes), has_more=page["has_more"])
        time.sleep(0 if page["has_more"] else self.random.random() * 0.2)
        return not page["has_more"]

    def run_unless_paused(self, function: Callable[[], object]) -> None:
        wait_until(lambda: not self.is_paused, math.inf)
        with self.slots:
            function()

    def list_clients(self) -> list:
        functions = [self.run_catalog_operation] * (CLIENT_COUNT - 1) + [self.read_changes]
        return [functools.partial(self.run_unless_paused, function) for function in functions] + [self.request_segment] * 3

    @contextlib.contextmanager
    def restart_log(self) -> Iterator[None]:
        """Pause the writes around a loss of the catalog, which would lose their entries. The old cursor must then get 410."""
        self.is_paused = True
        for _ in range(CLIENT_COUNT):
            self.slots.acquire()
        self.read_final_state()
        yield
        status = self.load.cluster.send_request("g0", "GET", f"/v1/changes?after={self.cursor}").status
        check_condition(status == 410, f"a cursor from before the loss of the catalog got {status}, expected 410")
        self.cursor, self.is_paused = "", False
        self.slots.release(CLIENT_COUNT)

    def read_final_state(self) -> None:
        assert wait_until(self.read_changes, 60, 0), "the change log has no end after 60 s"
