# A write ignored an unknown condition

**Found by** the black-box check of recorded requests.

**Symptom.** A rollback, publish, undelete or tus upload took effect despite a false `If-Unmodified-Since`. Every write ignored a misspelled header such as `If-Non-Match`.

**Cause.** Two lists named the refused headers, and one applied only to `PUT` and `DELETE`.

**Fix.** One check in the router refuses every `If-` header, range and checksum that the operation does not declare, also for tus. The lists in the handlers are gone.

**Test.** `TestEveryWriteRefusesAnUnknownOrEmptyCondition`.

**Cost.** A digest on a write of JSON, which was ignored, gets 400.
