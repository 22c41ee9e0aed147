# A loss of the catalog dropped the purge events of takedowns that the controller had completed

**Found by** a model-run check of the fix for [repeated_takedown_loses_purge_event](repeated_takedown_loses_purge_event.md).

**Symptom.** A delete or purge committed, stored no markers and got 503. The catalog was lost before the purge hook had succeeded. The rebuild kept the takedown and its repetition was acknowledged, but no event was posted.
Similarly, an acknowledged delete whose markers took 3.5 s lost the `version_purged` events of its retained versions.

**Cause.** Garbage collection writes a removal's markers after 5 s, and omitted its notice. `FinishDeletes` purges the retained versions after 2 s without markers, so the gateway found none to mark.

**Fix.** `PublishRemovals` sends the videos' undelivered notices before their removals. A delete that has taken over 1.5 s marks all undelivered notices of its video.

**Tests.** `TestPublishedRemovalKeepsItsPurgeNotice`, `TestSlowDeleteMarksTheNoticesOfTheController`.

**Cost.** Each batch of removals, and each such delete with a purge hook, scans its shard's undelivered notices.

**A mutant survived the fix.** The schedule `takedowns-on-removed-nodes` detected `markers-leave-with-drained-nodes` only by a missing purge event, whose marker garbage collection now writes too.
That schedule remains. The mutant uses `collected-takedowns-on-removed-nodes`, which replaces the fleet after the collection.
The schedule `undelivered-event-on-removed-nodes` covers the forwarding of purge notices. It failed 3 of 3 runs when the publisher omitted them.
