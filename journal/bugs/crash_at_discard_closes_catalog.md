# crash_at_discard_closes_catalog

**Found by** a model-run reading of the fix of [repeated_restart_empties_intact_disks](repeated_restart_empties_intact_disks.md). It was never seen on processes.

**Symptom** If two members each crashed between emptying a superseded log and recording that, both counted as lost disks, and the catalog needed `catalog recover`.

**Cause** The two steps change different files, and neither order is safe: a record that comes first gives the old log a later position.

**Fix** The replica first records the decision beside its old state, and a start completes it before the replica reports anything. The result equals a crash just after both steps.

**Test** `TestInterruptedDiscardIsCompletedAtTheNextStart`, with the old log present and absent.

**Cost** One more fsync for each discard.

**Rejected** A file of its own for the decision. v0.8.0 would ignore it after a downgrade, and the next upgrade would empty a replica that has since committed writes. It removes the existing file before it serves.
