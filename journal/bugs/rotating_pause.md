# Viewers stalled when the one paused server changed

Open. The attempt below (`7244f1c`) passed the script and was reverted, with its tests. With `PAUSE_SECONDS=15 FAULT_SECONDS=400`, one run with the fix below stalled for 16.4% of the time, against the finder's 8.7% without it.
The wait probably makes this case worse: in the first 180 s, that run stalled for 5.7% of the time, and one of v0.6.0 for 0.01%. Both ran on a heavily loaded machine.

**Found by** a model-run check of playback.

**Symptom** On 13 slow disks at the admission limit, with another server paused every 4 s, admitted viewers stalled for 8 to 13% of the time.

**Cause** A read that met a paused holder had another node read the rest of its window, although the read was due in 26 s and the window was still in the paused node's memory.
Admission reserves one absent server, but not these rereads. The paused node also kept the block that it had not served, and so counted a reader that finished
the window as one that had left. A higher `LeaveProbability` shortens all new windows.

**Attempt** A read that is due in over 12 s waits for a holder whose disks were at least 70% busy, until that has been silent for 5 s. A holder that has closed its connection is replaced at once,
and any other after 2 s if a spare node is nearly idle. A window whose last block was served counts neither as a departure nor in the memory budget.

**Test** `TestWindowIsNotRereadDuringAShortPause`, `TestWindowIsRereadDuringALongPause`, `TestReaderThatSkipsABlockHasNotLeft`.
In one run of the script on a heavily loaded machine, about 735 viewers had no stall in 260 s. The two changes were not measured apart.

**Cost** On busy disks, a pause delays reads of viewers with full buffers by up to 5 s. In that run, 2.6% of the requests exceeded the players' 10 s and were repeated, against 17% in the finder's.
