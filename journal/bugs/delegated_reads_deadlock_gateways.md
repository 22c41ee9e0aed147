# delegated_reads_deadlock_gateways

**Found by** the black-box check of the limits.

**Symptom.** In a burst of requests for videos with several audio tracks, two gateways stopped reading for 35 s.

**Cause.** An owner reserved the audio part in its budget of reads, and then waited for the other gateway's read. That waited for a budget which was full of such reservations.

**Fix.** A read that another gateway performs takes from the budget only once its bytes have arrived, and then without waiting. No other path waits for a gateway while it holds an unsent reservation of its own.

**Test.** `TestGatewaysThatWaitForEachOthersReadsDoNotDeadlock`, which fails if the reservation comes first.

**Cost.** Returned audio can exceed the budget. The other gateways' budgets bound it, because each part comes from a read of theirs.

**What would not work.** Overcommitting at the start avoids the owner's wait, but still fills the budget for which its peer's orders wait.
