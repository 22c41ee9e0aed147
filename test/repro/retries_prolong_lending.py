#!/usr/bin/env python3
"""Demand is 75% of the limit, apart from a surge of 50 s, and refused players retry after 2 to 5 s. CONTROL=1 retries nothing."""
from library.fill_harness import *

RETRY_COUNT, BASE_RATE, SURGE_RATE = 0 if IS_CONTROL else 10, 4.2, 12
MEASURED_SECONDS = int(os.environ.get("MEASURED_SECONDS", 60))


class RetryingAudience(Audience):
    async def run_viewer(self, video: Video, index: int | None, seek_interval: float, segment_count: int) -> None:
        connection = Connection(self.cluster.http_ports["g0"])
        try:
            for attempt in range(1 + RETRY_COUNT):
                status, body = await connection.send_get(video.playback_path, 10)
                if status == 200:
                    self.counts["admitted"] += 1
                    return await self.play_video(connection, video, parse_playlist(video.playback_path, body)[0], segment_count)
                self.counts["refused_retries" if attempt else "refused"] += 1
                await asyncio.sleep(random.randint(2, 5))  # the range of Retry-After
            self.counts["never_admitted"] += 1
        finally:
            connection.close()

    async def play_video(self, connection: Connection, video: Video, playlist_path: str, segment_count: int) -> None:
        paths, buffer_ends_at = parse_playlist(playlist_path, (await connection.send_get(playlist_path, 10))[1]), 0.0
        for index in range(segment_count):
            body, now = (await connection.send_get(paths[index], 20))[1], time.monotonic()
            self.counts["wrong_segments"] += body != get_segment(video, index)
            buffer_ends_at = max(buffer_ends_at, now) + SEGMENT_SECONDS
            await asyncio.sleep(max(0, buffer_ends_at - now - self.BUFFER_SECONDS))


async def run_schedule(cluster: PlaybackCluster) -> None:
    cluster.create_nodes(13, **SMALL_CACHES)
    videos = upload_catalog(cluster, 300, 150)
    cluster.set_injection(cluster.storage_nodes, **SLOW_DISK)
    audience, totals, rates = RetryingAudience(cluster), collections.Counter(), {}
    cluster.tasks = [asyncio.ensure_future(run_arrivals(audience, videos, rates, 20)), asyncio.ensure_future(log_progress(cluster, audience, totals))]
    for rates["starts"], seconds in (BASE_RATE, 50), (SURGE_RATE, 50), (BASE_RATE, 110):
        log_message(f"start_rate={rates['starts']}")
        await asyncio.sleep(seconds)
    totals.clear()
    await asyncio.sleep(MEASURED_SECONDS)
    check_condition(totals["refused"] <= 0.1 * BASE_RATE * MEASURED_SECONDS, f"from 110 s after the surge: {format_counts(totals)}, expected under 10% of the first attempts to be refused")


run_playback_main(run_schedule)
