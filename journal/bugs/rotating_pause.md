# Viewers stalled when the paused server changed

**Found by** a model-run check of playback.

**Symptom** On 13 slow disks at the admission limit, admitted viewers stalled for 3 to 13% of the time when another server paused every 4 or 15 s.

**Cause** Each pause makes other disks read the rest of the paused node's windows. Admission reserved one absent server, but not these reads. Two effects enlarged the overload:

- A node that had missed a block counted the reader as departed, which shortened all new windows. With 600 viewers, operations fell from about 16 blocks to 8, with over half of the memory free.
- A resumed node got no more requests for its windows and evicted them, so the next pause made a disk read the same window again.

**Fix** A window whose last block was served is no departure. A resumed node stays a ninth holder until the window ends. The [default reserve](viewers_change_behavior.md) of 0.2 covers the remaining reads.

| Single runs of 400 s | Viewers | Stall ratio, by the length of a pause |
| --- | --- | --- |
| Before | 721 | 15 s: 10.3% |
| The reserve alone | 588 | 4 s: 0.001%, but 572 timeouts in the last 20 s |
| Departures alone | 640 | 4 s: 3.2%; 8 s: 1.9%; 15 s: 1.2% |
| Departures and the ninth holder | 640 | 4 s: 0; 8 s: 0.4%; 15 s: 0 |
| The same, as many as are admitted without a reserve | 711-720 | 4 s: 17%; 15 s: 9.3% |
| The same with a reserve of 0.15 | 635-665 | 4 s: 2.3%; 15 s: 0 |
| **All three**, for 500 s | 594-616 | 3, 5, 6, 7, 8 and 10 s: 0 |

**Test** `TestAdmittedStreamsSurviveARotatingPause`, `TestReaderThatSkipsABlockHasNotLeft`, `TestResumedNodeRemainsASpareHolderOfItsWindow`, and the script.

**Cost** This fleet admits about 605 viewers instead of 710. For the rest of an interrupted window, each segment takes 12 reports and 9 fragments.
The margin is about a tenth: 670 viewers still stall for 4 to 6%. With pauses of 3 to 7 s, up to 4% of the requests exceed the players' 10 s and are repeated.

**What failed** Waiting up to 5 s for the paused holder (`7244f1c`) passed with pauses of 4 s, and seemed worse with 15 s. Leaving queued windows out of the memory budget gave
no consistent gain, and was worse in the simulator. Never replacing overdue requests gave none either. Without a reserve, the first two changes do not prevent the collapse, and with pauses of 4 s they may deepen it.

**Recurred** in the simulator, where the test had passed by its seed: 3 of 12 seeds stalled for 2 to 12%, at two commits. On 13 disks with windows of 70 s, the repeated reads add about 18%, and their duplicates
in memory shorten all windows. Together that exceeds the reserve. Without late hedges 12 of 36 seeds stalled, and with replacements of at most 4 blocks 3 of 6.
The reserve now grows with the paused share times the length of the fragments' windows, up to 0.26. None of 24 seeds then reached 1% (the worst 0.93%), and that fleet admits 3.5% fewer viewers. The constant is fitted to pauses of 15 s.
