# The base of a failback

## Problem

The merge guessed from times. A local order after the promotion meant a client's write, a former order 15 s before the last checkpoint meant a mirrored one, and every removal meant a purge. Each guess failed: with a clock that is ahead, with a write that stays pending, during a comparison, and after an expiry.

## Options

| Option | Result |
| --- | --- |
| The former primary's change log after the checkpoint's cursor | A rebuild or 30 days remove it, and the cursor passes writes whose bytes are still missing. |
| The site and epoch in each record | Deletes and patterns have no room for them, and a version says nothing about the state before it. |
| The last mirrored state of each ID, stored by the mirror | Doubles the standby's keys, and a standby of v0.8.0 has none. |
| **That state, stored by the first write after the promotion** | Chosen. An ID without the key is its own base, so it costs nothing until a failover, and needs no migration. |

## Design

`diverged/<id>` has a digest of the base, and the kinds of write that clients have made. It is part of each write's transaction. The former primary's writes are its differences from the base.
A repeated takedown changes no state, so the mirror stores the source's orders of the takedowns in force in `mirrored/<id>`. They are compared only with orders of the same site.

The merge takes several transactions, and its own steps must not pass for clients' writes. The first therefore stores the clients' version and availability, and the last makes the former primary's state the base.
If the former primary is promoted again first, its successor sends its own key with each snapshot.

A snapshot says of each version whether it is current, replaced, in the trash, purged or expired, and the mirror converges to that. One step moves single versions into or out of the trash while the video stays.

## Cost

Between a promotion and its failback, each write has one more read, and an ID's first has three more and a key of about 100 bytes. A standby has one more key for each ID with a takedown, and stores the replaced versions too. None of this was timed. All new values need format level 6.

## What remains

No marker has these keys. After a rebuild, and after a promotion by v0.8.0, `EstimateDivergence` derives the same value from times: [failback_estimates_after_rebuild](bugs/failback_estimates_after_rebuild.md).

## What the histories found

The seeded histories now run under clock skew without an exemption. They compare every version with its files on both sites, expire versions, write during the merge, and repeat it.

- An upload and a rollback to the base version looked like no write, so a purge on the other site destroyed the version without a conflict.
- A repeated merge copied a version of a deleted video, because the new base had lost the delete.
- A standby skipped a replaced version because its own copy had expired.
- A delete and an undelete beside an upload on the other site were not reported.

The checker of the standby's lease allows one thing that is no takedown: the link of a conflicting version that is older than its video plays until the successor arrives.
It also allowed an expired version, which hid [standby_misses_purge_after_expiry](bugs/standby_misses_purge_after_expiry.md).
