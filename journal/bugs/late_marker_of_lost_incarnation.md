# late_marker_of_lost_incarnation

**Found by** seed 682 of the model test.

**Symptom.** A gateway committed a delete during a rebuild, and was paused. The catalog was lost again and restored. After that rebuild, the nodes accepted the gateway's marker, and the next rebuild deleted the video.

**Cause.** Nodes refuse only the markers of a lower incarnation, and no roster has an incarnation before its rebuild ends. The second restore had drawn the same number. It would draw a lower one after a clock that was ahead.

**Fix.** Before a process sends its first marker during a rebuild, it stores a marker without content on a quorum, with the incarnation and a hash of the shard's history, and then checks that history.
Every later rebuild exceeds that incarnation. The hash tells it whether an equal one is its own.

**Test.** `TestRebuildExceedsTheIncarnationOfAPausedDelete`, and the schedule `late-marker-of-a-lost-incarnation.txt`.

**Cost.** Two reads for each process, shard and history, and during a rebuild one round of markers. A storage node of v0.7.0 drops the hash, so only a higher incarnation is noticed there.

**What failed.** Incarnations in microseconds would not repeat, but the check of retries compares them with the time in seconds. That was found by reading, and not built.
