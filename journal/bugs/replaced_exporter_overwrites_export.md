# The former site's exporter overwrote the new one's export

**Found by:** A model-run black-box check of the leads of other areas.

**Symptom:** After a restore and `--take-over`, the former site returned. Its running exporter overwrote the records,
status and verify passed, and the next restore had replaced bytes and a deleted video.

**Cause:** An exporter read the export's owner only at its start.

**Fix:** It reads the owner before each record, removal and checkpoint, and exits if that has changed. A pause can still
delay a write beyond a take-over, so it reads the owner again afterwards, and then leaves `state/conflicts/<id>`.
Status, verify and a restore fail for such a video until the new owner has copied it again, within a minute. A
checkpoint names its cluster, and another ignores it.

**Test:** `TestDelayedWriteOfAFormerExporterIsReportedAndRepaired`.

**Cost:** Two more small reads for each changed video. A former exporter that is killed between a delayed write and its
next read leaves no conflict.

**What failed:** Conditional writes were rejected without a trial, because a server that ignores them would look safe.

## A former exporter that is killed after its write

**What failed:** A mark before each
write would outlast the kill, but nobody can tell when its write has arrived, so a destroyed site's marks would fail every
later restore. Comparing the modification times of a record and of the take-over would fail the restore of a copied bucket.

**Fix:** Each record and deletion names the cluster that wrote it. The comparison after a take-over writes all of them
again, also those of videos that the new cluster lacks. A later one of another cluster is therefore a delayed write.
A verification and a restore fail for it, and `mirror --compare` copies the video again. A delayed removal of a record
shows the former owner's deletion, and one of files fails their checksum.

**Test:** The subtest `before the former exporter has read the owner again`, and
`TestTakeOverAdoptsTheRecordsOfTheFormerOwner`. Each failed without its part of the fix.

**Cost:** A take-over writes every record once, and so does the first comparison of records from v0.8.0. A comparison and a
verification read each deletion. `mirror status` reads no record, so it does not report such a write.
An exporter of v0.8.0 names no cluster, and also checks no owner.
