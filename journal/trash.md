# The trash and the state machine of a video

## Problem

One wrong script destroyed the library within 6 s, and an upload token could do the same through overwrites and 24 hours. Each kind of write also built its own records,
markers and purge events between its reads and its commit, so that no test could reach those decisions without a store.

## The state machine

`videostate.Apply(state, command)` returns the next state, the result and the events: markers, purge events, log entries and removals. The catalog reads a state, calls it, and turns the
difference into one transaction. Uploads, rollbacks, adoptions, availability, deletes, undeletes, purges and expiry take that path.
Changes of public files do not: their decisions read manifests between the read and the commit. Moves and rebuilds change records outside of it too.

## Where a deleted version lives

| Option | Result |
| --- | --- |
| Its own prefix, `trash/` | Repair, drain, audit, backup and the members' scan filter each need a change, and one that is forgotten loses data. |
| A list of deletes in one key of the ID | Each write repeats the list in its marker. A probe that uploads and deletes one ID each minute would send 700 KB after a week. |
| A flag in every version | A delete of thousands of versions needs batches, and an undelete too. |
| **A retained record, and one order for the ID** | Chosen. A delete writes one record and `deleted/<id>`, whatever the number of versions. |

A retained version is in the trash if its order is at most that of the last such delete, unless it shares `FirstCreatedAt` with the current version. Only an undelete makes that possible.
The version that was current has the time and the token in its record, so they follow its markers through every move.

The marker of the delete is that of an erasure with one more flag. Gateways without metadata therefore needed no change, and code that ignores the flag keeps the video down.

The availability is in the current record for the same reason: a lookup, a listing and a marker have it without a further key. Each change raises the commit order, so a rebuild keeps the last one.

## Links

The adoption review proposed that an undelete leaves old links invalid by default. It was not built that way. Stream tokens and MP4 links name the version, so they would work again in any case,
and whoever undoes a wrong script wants the posters and links on the site to return. To revoke links, upload the video again or retire the signing key.

The first design had one number in the record, up to which links were restored. An independent test showed that a repeated delete after a rebuild then ended valid links.
An undelete now records the time in which another video may have had the ID, and only links of that time are refused. Beyond four such gaps, the oldest two are joined.

## What the rebuild needed

- A first upload proved that all earlier versions were deleted, and so erased the trash. That proof now applies only to an ID without a trash.
- A delete during a rebuild may find a version of the backup, or none. It does not raise that record's order, and the rebuild moves the entry to the last version.
- A publish copies the entries that it removes from the deny list into the retained versions. It looked their files up like a viewer, found none for a deleted version, and would have undone a hide after the undelete. Found by reading.

## Checks

| Check | Result |
| --- | --- |
| `videostate`: 500 seeded histories with clocks that are off by an hour | Passed at once |
| Model: 252 random schedules with the trash, undeletes, erasures and withdrawals | Passed at once |
| Model: four deliberate bugs in the rebuild, the restore and the log | Each fails its saved schedule |
| 1,000 videos deleted, the catalog and 4 storage nodes lost, a rebuild, a bulk undelete | All identical; one run |

## What the existing tests found

Both bugs came from code that knew only permanent removals.

- A gateway that had seen the move to the trash still relayed the stream to its owner, which had missed it and served for up to 8 s. A gateway that knows of any restriction of the ID now looks it up first.
- A resumed tus upload without a receipt succeeded if any version had its digest, also one in the trash.
