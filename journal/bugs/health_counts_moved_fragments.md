# Health counted moved fragments as missing

**Found by** the black-box check of disks and repair.

**Symptom** During a drain, health was `critical` although every video had 12 fragments.

**Cause** An audit reads the inventories before the records, so a home that is committed in between looks absent. Only new uploads and running tasks were excused.

**Fix** [One record of missing copies](../missing-copies.md): an absent copy counts only once its node has confirmed that.

**Test** `TestHomesOfFinishedMovesAreNotCountedAsMissing`. The script passes.

**Cost** See there.

**What failed** Nothing that was run.
