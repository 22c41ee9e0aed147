#!/usr/bin/python3
"""A repeated restore leaves content that the source has taken down available in the restored cluster.

purged-retained: the source purges a version and then deletes the video. An undelete on the target returns the purged version.
purged-current:  the same, but the purged version is still current on the target. An undelete publishes it.
same-bytes:      the source deletes a video and uploads its last content again. The deleted video's earlier version stays served.

CONTROL=1 exports and restores after each write.
"""
from library.checks import IS_CONTROL, check_condition
from library.sites import EXPORT_URL, S3Server, Sites, run_sites


def run_schedule(sites: Sites) -> None:
    S3Server()
    source, target = sites.create_site("source"), sites.create_site("target")
    ids, first, second = ["purged-retained", "purged-current", "same-bytes"], sites.create_mp4("first.mp4", 1), sites.create_mp4("second.mp4", 1, 880)

    def run_restore(is_needed: bool = True) -> None:
        if is_needed:
            source.require_client("mirror", "--to", EXPORT_URL)
            target.require_client("import", EXPORT_URL, "--replace")

    for video_id in ids:
        source.upload_video(video_id, first)
    run_restore()
    links = {video_id: target.get_link(video_id, "mp4") for video_id in ids}
    source.upload_video("purged-retained", second)
    source.upload_video("same-bytes", second)
    run_restore()
    source.upload_video("purged-current", second)
    for video_id in ids[:2]:
        source.require_api("DELETE", f"/v1/videos/{video_id}/versions")
    source.require_api("DELETE", "/v1/videos/same-bytes")
    run_restore(IS_CONTROL)
    source.upload_video("same-bytes", second)
    source.require_client("mirror", "--to", EXPORT_URL)  # The export has seen each purge.
    for video_id in ids[:2]:
        source.require_api("DELETE", "/v1/videos/" + video_id)
    run_restore()
    for video_id in ids[:2]:
        status = target.call_api("POST", f"/v1/videos/{video_id}/undelete").status
        assert status == 200 or status == 404 and video_id == "purged-current", f"the undelete of {video_id} got {status}"  # That has no other version.
    for video_id in ids:
        response = target.fetch_path(links[video_id])
        check_condition(response.body != first, f"{video_id}: the link of the first version got {response.status}, expected a refusal")


run_sites(run_schedule)
