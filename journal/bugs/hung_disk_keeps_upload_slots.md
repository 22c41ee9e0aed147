# hung_disk_keeps_upload_slots

**Found by** a model-run check of earlier leads.

**Symptom.** A node refused all uploads after 1,024 had stuck on one disk, also once that was replaced.

**Cause.** A stuck call kept its slot.

**Fix.** When an outage begins, the disk's uploads and pulls give up their slots and their share of the upload memory. They do not do so earlier, because the slots bound the stuck threads.

**Test.** `TestOutageReleasesTheResourcesOfStuckUploads`.

**Cost.** None. The slots can still be full during the 30 s in which a hang is detected.
