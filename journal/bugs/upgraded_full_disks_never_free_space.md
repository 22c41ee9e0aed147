# upgraded_full_disks_never_free_space

**Found by** a model-run check of the storage fixes.

**Symptom.** Disks that another program filled after an upgrade from v0.6.0 still had [full_disks_never_free_space](full_disks_never_free_space.md): 30 of 60 deletes got 503, and nothing was freed.

**Cause.** A marker log got its reserve only with the next append.

**Fix.** A node also reserves the space at its start.

**Test.** `TestLogOfAnEarlierReleaseGetsItsReserveWithoutAnAppend`.

**Cost.** None. A disk that is already full at the upgrade gets no reserve.
