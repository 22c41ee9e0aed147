# storage_restart_stops_starts_without_members

**Found by** the black-box check of the system's size.

**Symptom.** A gateway served 10 videos, 5 of 12 storage nodes restarted one at a time, and then the member stopped. All 10 starts got 503, although all nodes answered.

**Cause.** A [proof](../starts-without-majority.md) counts only the nodes that remember the whole time since the gateway's read, and that read was as old as the video's last request. Restarts, new nodes, removals and bulk writes in that time each took nodes from the quorum.

**Fix.** Every 5 s, a gateway reads which IDs each shard's change log has gained, including the pending writes. Its cached reads of other IDs are then current at the time of that poll. It repeats the others, at most 256 in a round, and all after a gap in the log. The nodes thus need to remember only the outage. A video that was replaced since its last request now starts too.

A renewed read keeps its revision, so a write that the log lacks is still refuted by any node that remembers it. The only such writes are of staged objects and of the site's role, whose reads are never renewed, and notes in a deny list that no viewer's answer depends on.

**Rejected.**

| Option | Why not |
| --- | --- |
| Nodes load their last writes from the marker logs | Markers have no revision. It would not help with new nodes, removals or bulk writes. |
| Repeating all cached reads in turn | At 50 reads a second, a cache of 30,000 is up to 10 minutes old. |
| A log of its own, like that of the restrictions | Its chain takes one read of an old revision for each write and gateway. |

**Wrong guess.** The first version of the tests passed without any renewal. In virtual time a repeated read had the same time as its poll, so every entry was read again in each round. They now require that an unchanged video is not read again.

**Test.** `TestProofCoversOnlyTheOutage` fails without the renewal. `TestRenewedReadLacksNoEarlierWrite` compares each renewed read with the markers of a random history, and `TestReadIsNotRenewedAcrossReusedLogNumbers` restarts the members on old disks. Each of five removed conditions fails one of them. The script passes.

**Cost.** One more read of each shard every 5 s, beside the five polls of its restrictions, and each gateway receives every entry of the change log. At scale that [overloaded the members](renewal_overloads_members.md), so slow polls now lengthen the interval. Without a controller the unnumbered entries accumulate, so the polls slow down to 1,000 keys a second.
