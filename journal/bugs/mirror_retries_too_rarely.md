# A mirror retries a failed transfer too rarely

Fixed.

**Found by** seed 167 of the schedules with failovers, which did not catch up within 5 minutes. It passed in 12 repetitions, because the order of the goroutines varies.

**Cause.** The delay of a transfer's retries doubled up to a minute, so 5 minutes allowed about 13 attempts, each of which the injected faults may fail. After any long outage of a video, its copy also waited for up to a minute.

**Fix.** The delay exceeds 5 s only if the failed attempt took longer. A large transfer that keeps failing still waits for up to a minute.

**Test.** `TestTransfersResumeSoonAfterALongFailure`. The schedules' limit is unchanged.
