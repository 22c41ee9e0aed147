# One record of missing copies

## Problem

An audit's absent copies lived only in the tasks that it queued. The other scans and `at-risk` did not know them, and the audit counted them without asking whether they had been written since its inventory.

## Decision

The controller's `Verifier` is the one record of bad copies. Repair, health, `at-risk` and the removal of replicas read it.

| Event | Effect |
| --- | --- |
| An inventory lacks a referenced copy | The audit asks the node's index. If that lacks it too, it is recorded as missing. This replaces the exceptions for new uploads and running tasks. |
| A later audit compares its bucket without confirming it | It is removed: the file has returned, or no record names it. A missing copy has no expiry, because a large audit may outlast any. |
| A node reports damage | It is recorded as corrupt, and a scan counts it while its task waits. |
| A node begins a session | Its entries are void, and the counts are stale until its audit. |

The durable evidence is on the nodes: the absence of a file, and [the list of damaged copies](bugs/restart_forgets_scrubbed_damage.md). A new leader rebuilds the record from those, so the catalog stores nothing.

A scan assesses each version under the present state of the nodes, not that at its start. A complete scan now also clears the counts of versions whose tasks still wait.

## Cost

Each absent copy takes one call without disk access during the audit, 32 at a time for each shard. Its task no longer makes one. The record holds up to 2 million versions instead of 100,000, at an estimated 150 bytes each. Beyond that, the scans of impaired nodes undercount as before. Each new report of damage causes a paced scan of its node's records. None of this was measured at full size.
