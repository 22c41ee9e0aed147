# Keeping zone tolerance through an outage

**Problem.** With 3 zones, an outage leaves 8 fragments, so repair began at once and had to put more than 4 into the other
zones. The returning copies were then deleted as unreferenced. A second outage 10 s later made 14 of 40 videos unreadable.

| Option | Verdict |
| --- | --- |
| Never repair beyond 4 in a zone | Leaves no redundancy for as long as the zone is down |
| Move fragments back after the return | Existed already. The window lasts as long as the copying |
| Write the returning file into the record | It looks like a file whose deletion is in flight, and still needs an audit and a controller first |
| Keep the replaced home in the record, as a whole extra copy | Chosen |

Gateways read extra copies anyway, so tolerance returns with the zone, even without a controller; the test kills both
controllers before the second outage. The exchange back verifies the copy and moves no bytes. No stored format changes. Scans
hold all extra copies in memory, so at most a million homes are kept this way. A video that is uploaded during the outage has
no copy to keep. It is reported, and corrected by moves.

**Four zones.** Drawing with a limit of 4 gave 94% of the videos 4 fragments in some zone. The even spread, 3 each, was not
enough by itself: 3 missing fragments also counted as endangered. That threshold assumes independent failures, and a zone's
outage is one, so 3 missing in one zone now wait for the delay. Requiring the whole zone to be down was rejected, because its
nodes are found down up to a second apart.

A strictly even spread would give a new zone of 3 servers a fragment of every video. A zone counts toward the spread with
at most twice its share of the servers, except where that would put more than 4 in another.

**Maintenance** is a time in the node's registration and not a mode, since v0.4.0 refuses writes in any mode but `active`. A
running node in maintenance keeps accepting copies: with 3 zones, refusing them would create the very excess that is avoided here.
