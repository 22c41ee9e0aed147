# A replaced metadata member returned, and acknowledged writes were lost

**Found by** a model-run check of operations.

**Symptom.** The machine of a replaced member booted again. It and one other member acknowledged 5 uploads and a delete, which the remaining two later overwrote. Without further faults, the old and the new process made each other panic.

**Cause.** A Raft ID derives from the member's name, and the others accepted any process with that ID.

**Fix.** Each Raft request names a random process ID. The receiver accepts it only if the process at that member's address reports the same ID (`server/peer_processes.go`). It reads the address from `identity.json` again,
because a replacement starts before the others restart, and sends nothing more to a former address.

**Test.** `TestReplacedMemberThatReturnsCompletesNoMajority`.

**Cost.** One call to each member after its start. A replacement joins only the members whose `identity.json` has its address, as the manual already required.

**Rejected.** Comparing the members' address lists would refuse members that reach each other under different addresses, and every replacement until all had restarted.
