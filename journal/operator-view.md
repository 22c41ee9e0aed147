# What operators see during faults

## Problem

Health was the same warning after one lost server and after four. Without a metadata majority the console showed "Degraded videos 0", and without a controller it named no server and
dimmed every figure. Two operators could each confirm a harmless drain, and together stop uploads.

## Decisions

**The list of videos at risk** comes from the repairer's table of counts, which has at most 600,000 entries. Storing the servers in each entry would enlarge it, so a page reads its own records.
Selecting 100 from a full table took 175 to 194 ms under the table's mutex (`BenchmarkRiskPageOfAFullTable`, three runs on a busy machine). `cmp.Or` evaluates all its arguments, so every ID
was read. Comparing the counts first gave 74 to 84 ms. A sorted structure would cost something in every repair instead.

**A count is stale** if the unavailable nodes and disks differ from those of the last complete scan. A count's age would be wrong both ways: an old count holds while nothing fails, and
a new leader's zero does not.

**Without a leader,** the gateway derives the conditions from its own probes, with the leader's code. It cannot know the videos, so four impaired servers are critical.

**A drain's check** was in the browser. Repeating it there on confirmation leaves a race, and does nothing for the command line. The request now names the risk that the operator has accepted,
and the write is conditional on the whole registry. Of 12 concurrent drains among 13 nodes, one succeeds. A request without the parameter accepts any risk, as before.

**Staleness in the console** belongs to each poll's own elements. With paused controllers a gateway needs 3 s to answer, so the grace rose from 2.5 to 3.5 s.

## Mistakes

- A button was disabled while its dialog was open, so the browser could not return the focus to it. It now has `aria-disabled`.
- The notice that confirmed a premiere covered its Cancel button, which only a screenshot showed. The tests now check what is on top, and not only the coordinates.
