# repeated_encoding_is_refused

**Found by** a model-run tester of the check for [two uncommitted encodings](s3_commit_hides_lost_encoder_writes.md), which caused the refusal.

**Symptom.** ffmpeg with `-http_persistent 1` wrote one prefix twice, the second time after the first had exited. The commit got 409, although every key was of the second run.
If the second run was shorter, the first one's playlist won. Before that check, the commit then published both encodings.

**Cause.** ffmpeg exits while its connection has unread requests, and the gateway read both runs side by side. So the check was right that the runs were interleaved.

**Fix.** The first write of each connection of ffmpeg waits for the earlier persistent ones in the same directory, or in one above or below it. The wait ends when such a connection closes,
or has lacked input for 1 s in total, as that of a running encoder does. Waiting writes keep their order, and a commit waits for them.

**Test.** `TestEncoders/RunAfterAPipeline/SameGateway`, the script of this name, and `pipelined_encoding_overwrites_later_one.py`.

**Cost.** The connections of one run wait for each other once. A remux of 2 minutes as DASH with `-http_persistent 1` took 3.8 to 4.5 s with its commit, instead of 2.0 to 2.1 s (three runs each, on 3 cores).
HLS without that option took 0.3 to 0.4 s before and after. Beside a running persistent encoder of its directory, a new connection waits up to 1 s.

**Rejected.** Waiting only for a closed connection: the close is queued behind the bytes that the sender's kernel still has. Waiting only for a connection with the same first key
would cost a single run nothing, but misses a second run that names its segments otherwise.
