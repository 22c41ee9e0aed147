# undecodable_key_stops_loops

**Found by** a model-run reading of the code.

**Symptom.** One catalog key that could not be decoded stopped a shard's repairs, audits, expiry, deletion or purge events.

**Cause.** Every scan and batched read returned its first error.

**Fix.** The leader's loops skip a `DecodeError`, and halve a batch to isolate it. Health names the key. No drain finishes meanwhile, because the key may refer to the node, and retirements of its ID are kept.

**Test.** `TestUndecodableKeysStopNoLoop`, `TestUndecodableKeysStopNoTakedown`.

**Cost.** None without such a key.

**What failed.** Skipping in every scan would make the video's files ambiguous, and so purgeable. The rebuild, the commands, listings and the registry of nodes therefore still fail.
