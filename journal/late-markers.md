# Markers that come after the rebuild

## Problem

A rebuild sees every write whose markers reached 5 nodes before it read their logs. Nothing enforced "before".

1. A gateway that paused between its commit and its markers for a whole rebuild acknowledged a lost write. Five new model schedules showed it for an upload, a delete, a rollback, a purge and public files.
2. An expiry's markers were sent after its files had been deleted, and their failure was ignored. A drain of homes that were down finished at the expiry, 5 s earlier still.
   With a loss in between, the version returned with fewer than 8 fragments (seeds 2097 and 2808 of `e6590ba`).

## The acknowledgement

| Option | Outcome |
| --- | --- |
| Markers before the commit | They would prove no commit. |
| A time limit between commit and acknowledgement | It depends on a clock that may stand still during the pause. |
| **Read the shard again after the markers** | Chosen. If its history is unchanged, every rebuild starts later than the markers. It costs two reads for each write, and works with storage nodes of v0.5.0. |
| Storage nodes refuse the markers of an earlier incarnation | Not sufficient: v0.5.0 ignores the field, and two restores of one backup can get the same incarnation if the operator's clock is wrong. It was added later, see below. |

The history is a random value in each shard, for the last reason.

## Wrong guess: a 503 is enough

The five schedules passed, and so did 300 random ones. After other changes to the generator, 6 of 600 failed. The write was no longer acknowledged, but its gateway still acted.

| Finding | Fix |
| --- | --- |
| The delete was lost, and its gateway went on to purge the retained versions | Every transaction of a write compares the history. |
| The markers of a lost upload stayed. A second rebuild made it current, after drains had discarded most of its files | Storage nodes refuse them. |
| The client deleted the video that the rebuild had not found. That wrote nothing, so the second rebuild revived it | Once a catalog has been rebuilt, such a delete is recorded too. |

A marker can also be late without a pause: it reaches at most 4 nodes, the client gets 503, and exactly those nodes are unread. No fence helps there, so the merge has to be right.
A lost rollback followed by a purge of its target looked like a deleted video, and a lost purge followed by a rollback deleted the current version. Both have the same markers, so a removal now
has an order, and always comes with the markers of the version that is current. Only in this forked case does that order depend on the cluster's time.

Discarding the markers of a node that a rebuild did not read would end the whole kind. It was rejected, because each rebuild would then erode the markers of acknowledged uploads.

Reading the code for the same kind found three writes whose markers relied on an earlier write's: a repeated commit that keeps the public files, a rollback, and a change of public files. Each now sends both record and patterns.

## Nodes that no roster lists

One of 1,500 schedules lost an acknowledged write in another way. Twelve nodes joined while all others were down, and stored its markers. At the restore only the others were up, and knew of no further node.
Documenting that as a limit was the first plan. But the fix is small: the catalog stores the highest ID that 5 earlier nodes have in their roster, and only nodes up to it count toward a quorum.
The price is that a fleet with fewer than 5 of its earlier nodes up accepts no write, however many new ones it has. Until the controller has written the first roster of an incarnation, every node counts.

## Removals

Sending the markers at the expiry would only have shortened the window. Instead the two steps that destroy files, the collector's deletion and the end of a drain, first store them on 5 nodes.
They read 30 versions in a transaction and make one call to each node, where the collector made one lookup for each version. The price is that nothing is collected while fewer than 5 nodes are up.

## Hiding files during a rebuild

Hiding subtracts files from patterns, which needs the manifest of every version, and those are not known yet.

| Option | Outcome |
| --- | --- |
| Hide all of the video's files | It loses the other patterns. |
| Gateways apply it after the rebuild | Every write of the video would wait for that, for ever if a manifest is unreadable. |
| **Store exclusions after the patterns** | Chosen. The controller needs no manifest, and applies them before it opens the catalog. v0.5.0 cannot parse the result, so it would serve no file. |

The request has a marker, and a second one once it is applied, so that a further loss neither forgets it nor applies it to a later upload. No clock is involved.
A gateway used to serve the last patterns that it had read while the catalog was rebuilt. It now answers 503 for those files.

## Real processes

`TestNodesThatStartOneByOneRevokeNoLinkAndPublishNoFile` and `TestFileIsHiddenDuringARebuild` run in CI. Wrong clocks need a build with a patched `time.Now`, which takes two minutes:
`go test ./test/recovery -run WrongClock -wrong-clocks`. It passed with a gateway 5 s ahead, and a controller 1 minute and 25 hours ahead.

## What remains

Seeds 0 to 7,999 of the model test were run on `9a11d75` or later. Fifteen failed. Three were mistakes of the test: its forced recovery did not close the shards as members do, and it excluded states by answers
that a gateway gave during a recovery. Seed 6508 skipped the purge hook after a delete between two losses; its marker now carries `NeedsNotices`. These nine stayed open until [final-rebuilds.md](final-rebuilds.md). The controller's interleaving varies, so they may not fail in every run.

| Seeds | What happens |
| --- | --- |
| 3376, 3514, 4714, 6793, 7823 | A write got 503 with its markers on 4 nodes, a rebuild did not read exactly those, and a later rebuild applied it. The model allows no such late effect. |
| 6918, 7415, 7805 | The same for an upload whose homes were drained between the rebuilds. It is listed with fewer than 8 fragments. |
| 5460 | An upload whose gateway died before its markers is recovered from the marker of a repair, without its public files. |

In seeds 636 and 4180 a delete that had failed *during* a rebuild also removed an acknowledged upload, because its order was a minute ahead. That needed three losses of the catalog.
Giving later commits an order beyond it was rejected, since the next takedown must exceed theirs in turn. Instead the margin fell to 14 s, and a rebuild with unread nodes waits 18 s for them instead of 5,
so every later upload has a higher order. Both reduced schedules are saved.
