# stall_figures_are_wrong

**Found by** the check of the console in Chromium.

**Symptom.** A viewer froze for 13 s while the stall ratio was 0%. Requests that failed after 2 s, with 19 s buffered, were listed as stalls.

**Cause.** Lateness was added only when a segment had been loaded, and so never for one that failed. Every failure counted as a stall.

**Fix.** Each poll adds the lateness of the open requests, and the end of a request adds the rest, whatever its result. A failure that the buffer covers has the kind `slow`.

**Test.** `TestFailureIsAStallOnlyWithoutABuffer` fails without its half. `TestDelaysNameTheViewerAndTheDisk/SharedRead` checks the ratio during the pause, but passed without the count of open requests, because its requests fail within seconds. `TestLatenessIsCountedOnceWhileTheViewerWaits` covers that.

**Cost.** Two operations on a locked map for each segment.
