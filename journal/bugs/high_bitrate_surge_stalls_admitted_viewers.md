# A surge of videos with a high bitrate stalled the admitted viewers

**Found by** a model-run tester of the limits.

**Symptom.** 150 viewers at 5 Mbit/s used a quarter of 12 slow emulated disks. Starts of videos with 50 Mbit/s then arrived for 4 s. With one server paused, the stall ratio was 8 to 12%.

**Cause.** A start was charged the mean cost of the present viewers. A surge spends the headroom before any of its reads is measured.

**Fix.** Gateways report each video's object size, because the planner gets a placement one step late. The plan has the mean size of the present misses, and how their disk time divides into transfer and positioning.
The transfer grows with the size, and the positioning with its square root, since windows get shorter. That factor applies to:

- the gateway's debits, and so to the limit on first reads;
- the planner's starting and waiting viewers, its offered load, and the budgets of hot videos;
- the copies for a premiere.

The gateway's own limit, and the replacements that an overdue plan allows, now count bytes as well as objects.

| Runs on processes | Admitted of the surge | Timeouts; stall ratio, with a paused server |
| --- | --- | --- |
| 10 times the bitrate, before | 101; 52 | 1,152 and 7.8%; 179 and 0 |
| The same, after | 25; 28 | None in either |
| 20 times, before | 72 | 840 and 17.5% |
| The same, after | 12 | None |

**Test.** `TestAdmittedStreamsSurviveASurgeOfHigherBitrates` (5.0% stalls without the fix), and `object_size_test.go` in `admission`. The script passed once without the fix, as the table shows.

**Cost.** None that the simulator resolves. The mean efficiency of its 48 random overloads went from 0.841 to 0.843, and that of 6 on hard disks from 0.415 to 0.413. A short surge of large videos fills less than the whole headroom, because the limit on
first reads is charged the lasting factor. A report grows by 5 bytes for each video.

**Not chosen.** The factor is never under 1, and the playing viewers keep the fleet's mean as their prior. Scaling that prior by a factor of at least 1 would overstate the load of every mixed catalog.

**Limits.** A record does not tell renditions from audio and subtitles, so a ladder counts with a third of its bytes. That is up to 3 times too little for one rendition with many other tracks, until its first reads are measured.
During an upgrade, a start is scaled only if both its gateway and the controller have the fix.
