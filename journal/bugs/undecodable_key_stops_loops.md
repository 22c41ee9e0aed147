# undecodable_key_stops_loops

**Found by** a model-run reading of the code.

**Symptom.** One catalog key that could not be decoded stopped a shard's repairs, audits, expiry, deletion or purge events.

**Cause.** Every scan and batched read returned its first error.

**Fix.** The leader's loops skip a `DecodeError`, and halve a batch to isolate it. Health names the key. No drain finishes meanwhile, because the key may refer to the node, and retirements of its ID are kept.
A rebuild leaves a video with an undecodable current record unchanged. No read or write of its versions succeeds, so it has missed no write.
It moves a video's other undecodable keys below `undecodable/`, and derives them from markers as if there were no backup. Patterns and their order go together, and a current record loses only an invalid replica section. It skips undecodable retirements and tombstones.
It also moves undecodable registrations there. The rosters still list those nodes, which register again without their drain, maintenance or injection.

**Test.** `TestUndecodableKeysStopNoLoop`, `TestUndecodableKeysStopNoTakedown`, `TestRebuildCompletesBesideAnUndecodableRecord`, `TestRebuildCompletesBesideAnUndecodableDeletion`, `TestRebuildReplacesUndecodableKeysFromMarkers`, `TestRebuildReplacesAnUndecodableRegistration`.

**Cost.** None without such a key.

**What failed.** Skipping in every scan would make the video's files ambiguous, and so purgeable. The commands therefore still fail.
So does a rebuild beside an undecodable `takedown/` key of its own. Outside a rebuild, a skipped node would count as removed. It is listed as a node without an address instead, with the ID that other keys record, until it registers again (`TestUndecodableRegistrationIsANodeThatIsDown`).
A rebuild cannot skip a video for its other keys, because it can be readable and may lack a takedown. It does not remove a current record, because a version of v0.4.0 has no marker.

Health at first read a key's revision up to 10 s after its report. A model-run check of real processes showed that a rebuild rewrites a retained record within that time, so health stayed `critical` until the next election.
The report now has the revision of the malformed value (`TestHealthForgetsAKeyThatIsRewrittenDirectlyAfterItsReport`).

## Listings

**Fix.** A listing or search of videos has an entry with only the ID and a warning. Omitting it was rejected, because a client that synchronizes with the listing would delete its copy.

**Test.** `TestListingsNameAVideoWithAnUndecodableRecord`. The subtest of `TestUndecodableKeysStopNoLoop` that was an expected failure is now strict.

**Open.** The listings of the trash and of buckets fail, because their entries have no meaning without the record, and `files hide --all` must not miss one silently. That test's last subtest is the expected failure.

A drain still waits. Letting it rely on the copying of ambiguous versions was designed and not built. The audit counts a node's unknown files only when its session or all audits restart, and the copying repeats only when a node changes.
A key that becomes undecodable after either would let the drain end without a copy of that video's fragment. A node that is down has no inventory at all.
