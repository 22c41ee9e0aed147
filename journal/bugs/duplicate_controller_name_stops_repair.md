# duplicate_controller_name_stops_repair

**Found by** a model-run check of operations.

**Symptom.** Two controllers with one name deposed each other several times a second. Once the second had stopped, gateways found no leader.

**Cause.** Each took the other for its own earlier run, and the registry kept the second one's address.

**Fix.** An earlier run must also have the same address. A leader whose registered address is replaced registers again, and logs an error that names the cause.

**Test.** `TestControllerWithTheLeadersNameStaysAStandby`, `TestLeaderTakesItsRegistrationBackFromADuplicate`.

**Cost.** A crashed leader that restarts at another address waits 4 s, as a standby does.
