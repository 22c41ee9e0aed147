# rebuild_order_uses_clock

**Found by** a model-run check of the journal and the history.

**Symptom.** A video is deleted during a rebuild, and the catalog is lost again before the controller has applied and published that. If the cluster's time had stepped back by more than 4 s since the upload, the video returned.

**Cause.** The delete cannot know the orders of unread versions, so its marker had only the cluster's time plus 14 s.

**Fix.** The roster has the incarnation of the last rebuild that has ended.

1. The nodes report it when they store the delete's marker. The gateway takes the fifth highest value, which every later rebuild finds and exceeds.
2. It then confirms that the pass is still pending, and writes a second marker with that value.
3. A rebuild whose rosters have the same value knows that the catalog has not opened since, and deletes every version. Before it raises the value, it writes a deletion marker with the highest order.
4. With more than 4 nodes lost or emptied, the rosters may lack a later rebuild. The delete then applies only if each version has a record's marker whose incarnation is at most that value.
   A node lists the incarnation only if it exceeds the one in its roster, so nearly all markers keep their packed form.

**Test.** `TestDeleteBetweenTwoLossesSurvivesAStepOfTheClustersTime`, `TestDeleteBetweenTwoLossesSurvivesAClockStepAndLostNodes`. The other tests of `takedowns_test.go` check that such a marker deletes no later upload.

**Cost.** One or two more rounds of markers for a delete during a rebuild.
The order from the clock still decides where neither proves anything: with a node that runs v0.6.0 or has received no roster since it did, without any roster, if fewer than 5 of the answering nodes know the last rebuild, or if lost nodes have all markers of a version's record.

**What failed.** A marker that deletes everything until a rebuild confirms it also deletes a later upload, if its nodes were declared lost and return. One that deletes all versions of earlier incarnations
does so after a wrong clock on the operator's machine. Neither was built. The first version of this fix took a cluster that had lost every roster for one that was never rebuilt, and deleted a later upload in a test.

Step 4 differs from the second design in that the rosters must still have the same value. Trusting them alone deletes a later upload in `TestTakedownDeletesNoUploadAfterARebuildThatOnlyLostNodesKnow`.
Step 4 at first took a marker of v0.6.0, which has no incarnation, for an early one. A model-run check of real processes lost an upload that way: after a downgrade, v0.6.0 had rewritten the rosters without
the last rebuild, and the next restore was the first start after the upgrade. Step 3 did the same if v0.6.0 had ended the rebuild. A node now reports a marker of v0.6.0 that may follow its roster,
and then counts as a node of v0.6.0 (`TestTakedownDeletesNoLaterUploadOfAnEarlierRelease`).
`TestDeleteBetweenTwoLossesSurvivesAClockStepAndAnEarlierRelease` is an expected failure for the remainder.
Applying step 3 beside nodes of v0.6.0 passed that test, and deleted the later upload in both cases of `TestTakedownDeletesNoLaterUploadOfAnEarlierRelease`.

## Reserved incarnations

The remainder had three causes, and a fourth that was not listed: the gateway wrote no second marker if the rebuild's incarnation, which begins as the operator's clock, was below that of the rosters.

- A rebuild now stores its incarnation as reserved on 5 nodes before it publishes it as rebuilt. Every later rebuild exceeds it, so the clock is only a first guess.
- The gateway therefore takes the highest reported value instead of the fifth highest, and always writes the second marker.
- That marker has a flag, which shows that no release before v0.7.0 can follow. It applies whatever earlier rosters and markers the nodes have, and without any roster.

**Test.** `TestDeleteBetweenTwoLossesSurvivesAClockStep` has the four cases. Without the reservation, the highest value deletes a later upload in `TestTakedownAfterAPartlyPublishedRebuildDeletesNoLaterUpload`.

**Cost.** One more round of rosters for each rebuild. The delete's order still decides if all nodes that store it lack the last rebuild's roster, or if lost nodes have all markers of a version's record. Both need more than 4 impaired nodes.

**What failed.** An incarnation without any clock was not built. Storage nodes that kept running refuse a controller of a lower incarnation, so it could not read the rosters that would raise it.
