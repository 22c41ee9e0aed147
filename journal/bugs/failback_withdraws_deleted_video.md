# failback_withdraws_deleted_video

**Open. Found by** a model-run tester, who ran the same histories on one site and on two.

**Symptom** A video is replaced, its old version is purged, and it is deleted, all between two runs of the mirror. After a switch there and back, an undelete restores it as withdrawn.

**Cause** The other site keeps the purged version in its trash as withdrawn, because it has no other. That withdrawal returns, and applies to the whole trash.

**Rejected** Ignoring the availability of an entry that the receiver has purged. A client may have withdrawn the video on that site too, and no record tells the two apart, so that would lose a takedown.
A fix needs a second kind of withdrawal in the record. Copying the last deleted version would not avoid it: the takedown must precede the copy, so the withdrawal would still have to be ended afterwards.
Until then, `vodstore publish` releases the video.

**Test** The script.
