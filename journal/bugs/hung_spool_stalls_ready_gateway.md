# hung_spool_stalls_ready_gateway

**Found by** the black-box check of the limits.

**Symptom.** When the disk of `--spool-dir` hung, the gateway served no segment, also to fast viewers, and stayed ready.

**Cause.** A response wrote its spill file on its own goroutine, without a timeout, and held its share of the budget of reads meanwhile.

**Fix.** Responses and downloads spill through one type, whose operations end after 1 s. While one is overdue, no other begins, so the threads stay bounded. The callers continue from memory, as they do with a full disk.
A probe makes the gateway unready after 2 s if others lack the fault, because its uploads still hang.

**Test.** `TestHungSpoolStopsNoResponse` fails without the timeout. `TestSpillsAndReadinessResumeAfterAHang`, and the new case of `TestGatewayWithAFaultOfItsOwnIsUnreadyWithinFiveSeconds`.

**Cost.** A goroutine for each operation of a spill, and an empty temporary file twice a second. A response that was already being sent from its file still waits for the disk, but holds no memory.

**A trap.** An abandoned write may begin late, after its response has rewound the file. With a shared offset it would then overwrite the bytes being sent, so every write has its own offset, and a reader stops at the last confirmed one.
