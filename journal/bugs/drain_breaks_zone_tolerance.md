# drain_breaks_zone_tolerance

**Found by** a model-run check of storage.

**Symptom.** During concurrent drains, a video had 5 homes in one of 4 zones.

**Cause.** Targets were chosen for the final placement, but each move commits by itself.

**Fix.** The same targets are paired with the homes of their own zones first. No zone then both gains and loses homes, so no order of commits exceeds both the first and the final count.

**Test.** `TestConcurrentDrainsKeepZoneToleranceInAnyOrderOfCommits`.

**Cost.** None.
