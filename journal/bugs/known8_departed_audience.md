# Starts are refused for 5 minutes after an audience has left

Open. The size of the reserve is fixed. An audience that filled the disks still keeps the next one out.

**Found by** a trial on 225 servers, and a model-run check of playback.

**Symptom.** After 583 viewers had left 13 full disks together, 119 of 120 starts were refused. So were nearly all after only 200 viewers with buffers of 10 s.

**Cause.** Viewers who fall silent together count as paused, and keep their capacity. A departure shows 16 s after the last request, and the reserve took the mean viewer's load
at that moment. With short buffers, their requests had left the traffic by then, but not their windows, so each viewer seemed to cost as much as the audience.
Without windows each seemed to cost nothing, which endangered P4: in the planner's simulation, newcomers and paused viewers together needed 130% of the disks.

**Fix.** The reserve takes the mean load of 20 s before the departures. Each viewer who resumes releases what was reserved for one. After the 200 viewers, all 120 starts succeed.

**Test.** `TestSilentAudienceKeepsTheCapacityThatItUsed` and `TestReserveIsIndependentOfTheLoadMeasuredDuringSilence`.
`TestDepartedAudienceLeavesItsCapacityToTheNext` and the script are expected to fail.

**Cost.** None.

**What failed.** An audience that leaves and one that pauses send the same requests. Whatever is admitted after the first is therefore admitted after the second, and stalls when it resumes. These were considered, and not built:

- A closed connection as the sign of an exit. Proxies, CDNs and suspended applications close the connections of paused players too.
- Serving newcomers last. They are admitted streams, so P4 covers them.
- Lending them the admission reserve. It would be missing from the resume until the videos end.
