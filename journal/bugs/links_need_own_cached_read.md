# links_need_own_cached_read (open)

**Found by** a model that tested [the fix for starts after a lookup](linked_video_does_not_start_without_members.md), with 164 pairs of requests.

**Symptom.** With all members down, an MP4 or file link gets 503 unless this gateway has served such a link of the video, although it has served a start or a lookup. It even signs MP4 links that it cannot serve. v0.8.0 does the same.

**Cause.** The gateway caches a read by its keys. An MP4 link also reads the replaced versions with its prefix, and a file link the deny list.

**No fix was tried.** One read for all of them would add those ranges to every start, and the deny list can have 512 KiB.
Reading the current version first would serve MP4 links, at the cost of a second read for each replaced version. That changes the read with which every gateway opens a stream.

**Test.** The script `links_need_own_cached_read.py` is the expected failure.
