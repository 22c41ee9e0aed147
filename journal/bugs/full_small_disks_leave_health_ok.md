# Uploads got 503 while health was ok and the large disks had room

**Found by** a model-run check with 5 disks of 24 MiB and 11 of 96 MiB. Uploads failed with the large ones 77 to 86% full.

**Cause.** There were two.

- A node refuses a copy that does not fit, so its disk keeps some free bytes and never becomes `full`. Health counted it as writable.
- A node's upload weight was its free space over the mean, but at most 1. The limit protects a new, empty node from receiving every new video. It also gave the large nodes only 3 times the weight of the small ones, for 4 times the space. Every upload needed one small node, and they ran out.

**Fix.** The limit is now the node's size over the mean size, which changes nothing among equal nodes. Health counts a disk without room for a mean copy as full.
For all other reasons, each gateway reports why it has just refused an upload, in health and in `upload_refusals_total`.

**Result.** The same check, run once, filled the large disks to 94 to 98%; the reserve is 2%. In `TestUploadsFillNodesOfDifferentSizesTogether`, the uploads rose from 913 to 978.

**Test.** That one and `TestHealthNamesDisksWithoutRoomForACopy` failed before.

**Cost.** In a mixed fleet, large nodes receive more new videos from the start. A refusal stays in health for only 20 s, so that health is `ok` soon after a recovery without further uploads.
