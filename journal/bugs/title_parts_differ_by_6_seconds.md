# title_parts_differ_by_6_seconds

**Found by** the black-box check of the clients and connectors.

**Symptom** Parts of 21.9 s and 16.2 s were accepted beside a rendition of 19 s, and played 6 s without sound.

**Cause** Each track was compared only with the video of the lowest bitrate.

**Fix** Each track of a new part is compared with all others. A stored title stays editable, because an edit checks only the part that it writes.
An export is restored by uploading its sources, so the restore repeats a refused upload with `api.RestoringPeriod`, for which the gateway accepts what v0.8.0 has stored.

**Test** `TestLongestAndShortestPartsAreCompared`, `TestRestoreAcceptsASourceOfAnEarlierRelease`.

**Cost** The restore transfers such a source twice.
