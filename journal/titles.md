# Titles from parts, and track edits

**Problem.** A ladder or a subtitle needed an external packager, and a 46-byte subtitle cost a 26 MB upload. The new version also changed every cache key.

| Option | Client sends | Cluster writes | Risk |
| --- | --- | --- | --- |
| Versions share fragment files, with reference counts | The track | The track | Purge, delete, repair, restore and rebuild each assume that a file has one record. A restored count that is too low deletes data |
| A title lists other stored videos | The track | The track | The same references without counts; admission and the plan see several placements for one viewer |
| **The gateway copies the other parts into a new version** | The track | The title | None new: it is a conditional upload |

Only the third was built. No file is shared, so no failure path changes. Its cost is a download and an upload inside the cluster for each edit,
the space of the replaced version until it expires, and a cold gateway cache. A title of n parts added one by one is written n times, so upload a directory.

**Cache keys** are kept by content instead. A track's files are under `_tracks/<hash of the served bytes>/`, and every title's URLs have one constant
version; the token names the real one, as for a converted video. Hashing the source would have saved a pass, but a later fix to the remuxer would then
change the bytes under an immutable URL. The playlist has its own hash, because a subtitle playlist depends on the title's duration. Files outside
a track (posters) would share a key across versions, so they are `no-store`.

**One timeline.** Each file used to start at its earliest decode time. For 24 fps H.264 with B-frames that is 83 ms before the first picture, and for AAC 21 ms,
so separate parts would have been 62 ms apart. All parts now count from -100 ms, the limit of the decode lead; a test compares them within 3 ms.

**Lengths.** Padding a short track to the others would make its bytes depend on them, so a difference over 3 s is refused.

**Subtitles** are one WebVTT file for each track. Served as a segment, a file of two hours would count as two hours of the viewer's rate, so it is not one.

**Public files** pass to the new version in the commit's transaction. Reading them before the copy would republish a file that was hidden meanwhile.

**Concurrent edits.** The loser of a commit first got 503, and the client sent its track again. Of six concurrent `tracks add` on a 251 MB title, three failed
after 18.6 s, because every round rewrote the title several times for one commit. A gateway now runs its edits of one video in turn, and starts an edit again
from the spooled track if another gateway commits first. All six succeed in 10.6 s, six times one edit (one run each, loaded machine). An edit that finds
its video deleted gets 404: the client's retry used to create the video again.
