# many_shared_streams_refuse_starts

**Open.** It is the remainder of [excess_requests_refuse_other_starts](excess_requests_refuse_other_starts.md), which has the figures and the attempts.
Each stream may seek 30 times with a viewer's priority before it counts as shared, because one viewer who scrubs does that too. 20 such bursts fill the disks for 10 s.

**Test.** The script.
