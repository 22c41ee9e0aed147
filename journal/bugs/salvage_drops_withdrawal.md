# A salvage drops a withdrawal

Fixed.

**Found by** the black-box check of the operator's tools for metadata.

**Symptom.** After `salvage --apply --all`, a withdrawn or embargoed video played if an upload or rollback had accompanied or followed the lost withdrawal.

**Cause.** An availability was listed only if its version was the current one, and a salvaged version took the catalog's.

**Fix.** The salvage intersects the ID's last marked availability with the catalog's, before any upload, rollback or undelete. It reads the other nodes' markers of these videos too. They show whether the catalog has had that restriction and ended it, and which later commits changed only the availability and so supersede no lost upload.

**Test.** The cases of `TestSalvageKeepsTheRestrictionsOfBothHistories`, at once, with the takedowns first, and before another rebuild.

**Cost.** A salvage with writes reads the marker logs of all nodes once. If those that know a video are down, it may repeat a restriction, or leave an upload retained.
