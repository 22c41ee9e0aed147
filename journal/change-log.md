# The change log

## Problem

Nothing recorded who had changed a video. Purge events and the work after a delete each had a queue that every kind of write had to fill, and a mirror would have needed a third.

## How entries are ordered

| Option | Result |
| --- | --- |
| A counter in each write's transaction | All writes of a shard conflict. |
| etcd's revision of one key for each entry | A read by revision scans all entries, and a watch ends at each compaction. A pending write ([pending-writes.md](pending-writes.md)) would block the shard's log or show too early. |
| A timestamp in the key | A commit can be late by any time, so a reader skips entries. |
| **A key for each write, and numbers assigned afterwards** | Chosen. |

A write puts `change/<id>!<random>` in its transaction. A reader of the log, the controller or a purge hook then moves the keys of published writes into numbered segments, `log/<last number>`.
Only these transactions conflict, on `c/log-end`, and none needs a leader. A pending write holds back the later entries of its own ID only.

So the entries of one ID are in commit order, and those of different IDs may not be. A mirror needs only the former.

A cursor has the catalog's incarnation and one number for each shard. A restore or rebuild cannot know which entries were lost, so it starts an empty log, and older cursors get 410.
"Who deleted this?" still has an answer then: the trash has the token and the time in the record and its markers.

## Consumers

The work after a delete and the purge events each have a stored cursor, `c/log-cursor/<name>`. Neither kind of write fills a queue any more.

- A purge event is due 10 s after its segment was written. That follows the publication, so the separate loop that started timers ([purge-timers.md](purge-timers.md)) is gone.
- One transaction claims up to 16 writes' events and advances the cursor.
- `purge/` remains as the queue of retries, because one event that the receiver refuses must not block the cursor. It also has the events that a rebuild recovers from markers, and those of v0.7.0.
- `deleting/` is only read, for the deletes of v0.7.0.

A purge of many versions keeps its own key: it is the state of one unfinished request, which its entry would have to repeat.

## Not logged

Moves, repairs and replicas do not change what is served. A rebuild writes no entries.

## Cost

An upload and a delete take as many transactions as before the log: 3 and 2. With 32 clients on 8 cores, alternately with v0.7.0, which also lacks [pending writes](pending-writes.md):

| | v0.7.0 | With the log and the trash |
| --- | --- | --- |
| Uploads a second | 173, 186, 221 | 156, 127, 172 |
| Deletes a second | 268, 368, 425 | 254, 315, 301 |
| Median delay of the purge events of 3,000 deletes, in s | 16.4, 15.9, 14.1 | 11.6, 11.2; the third run was cut off |

The loss of throughput is about that which pending writes were measured to cost. The log's own share was not isolated.
