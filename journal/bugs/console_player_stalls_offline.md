# console_player_stalls_offline

**Found by** the console's tests, on a host with only a loopback interface.

**Symptom** After one failed request to a local gateway, the player showed "Waiting for the network" for ever.

**Cause** hls.js suspends its retries while `navigator.onLine` is false.

**Fix** The player overrides that property, because hls.js has no option for it.

**Test** `TestInterruptedPlayback/DeleteInHLSPlayer` in `test/console`, on such a host.

**Cost** An offline browser retries every 2 s.
