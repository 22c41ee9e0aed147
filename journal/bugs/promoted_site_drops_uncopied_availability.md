# promoted_site_drops_uncopied_availability

**Open.** No fix was attempted.

**Found by** a model-run check of failovers.

**Symptom.** A standby has a video's embargo or withdrawal but not its bytes, and is promoted. The video plays there after a restore from an earlier export, if it has public files or a restriction,
or after a delete and an upload. A plain upload inherits the takedown.

**Cause.** By reading, `storeKeptPeriod` reads the inherited period only after a restored delete, and `VideoState.getState` omits `Uncopied`. `UncopiedAvailability` also ends with any later delete.

**Test.** The script of this name in `test/repro`.
