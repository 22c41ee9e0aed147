# checker_rejects_aborted_responses

**Found by** model-run repetitions of `TestAllFeatures` with the race detector on 3 busy cores.

**Symptom.** The checker reported unreadable videos: two 404 responses that ended with `client connection force closed`, and a segment with `INTERNAL_ERROR` and no status.

**Cause.** The gateway was right in both cases.

- The test cut the gateway's power between the header and the body of a 404. The checker recognizes a hidden file by the body, and no fault excused a 4xx.
- A delete reset the segment's HTTP/2 stream, as documented. The checker accepted that only if the header had arrived first.

**Fix.** A file's 404 with an incomplete body is treated like no response: it needs a fault that excuses its gateway.
A stream reset by the gateway is accepted if the request lasted at least 1 s, the interval of the access check, and a recorded write may have revoked its version or file.

**Test.** `TestCheckerOfAbortedResponses`, with 3 histories that must pass and 7 that must fail.

**A model-run review** confirmed both histories: a hide and a publish had raced before the 404s, and the delete overlapped the segment. But the checker had also begun to accept wrong histories. Now:

- A truncated 404 must be linearizable as a read of a hidden file. An overwrite or a rollback explains no reset.
- A delete explains no reset of a request that began over 10 s after it, or of a response with an error status.

`TestAbortedResponsesMustMatchTheVideoState` has 6 wrong histories that passed before.

**Cost.** A reset with another cause goes unreported if it meets those conditions.

**What failed.** `force closed` suggested a bug in HTTP/2 serving. Go's client reports it after a failed write, and all 47 occurrences were at the power loss.
