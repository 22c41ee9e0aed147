# delays_blames_gateway_for_paused_servers

**Found by** the check of the console in Chromium.

**Symptom.** With 5 servers paused, most rows of `delays` said "waiting for gateway-0". Errors named nodes by their IDs, so "node 13" was taken for `storage-13`.

**Cause.** Only the request that had started a read learned which copies it waited for, and not those that shared it.

**Fix.** A reader remembers its latest slow reads, and a request without a read of its own takes that of its object. That also holds on a gateway that reads for another. The listing replaces node IDs by names.

**Test.** `TestDelaysNameTheViewerAndTheDisk/SharedRead` and `TestErrorOfADelayNamesItsNodes`.

**Cost.** A table of 1,024 entries, which only reads of over 0.5 s touch.

**What was rejected.** Passing the result along with the cached object would miss a viewer who gives up before the read ends.
