# A request got 503 at the start of an outage of metadata, although its owner could serve it

**Found by** one failure of `TestNoForwardedRequestFailsWhenMetadataIsLost` on loaded cores.

**Symptom.** A segment waited 10 s and got 503 on a gateway that had relayed its stream until then.

**Cause.** A gateway answers itself after a handover, or if the owner is congested or late. It knows of an outage only after 5 s, so until then it waited for a lookup that could not succeed.

**Fix.** If that lookup takes over 300 ms, it asks the owner again, as a gateway without metadata. Only then does it wait for the catalog.

**Test.** `TestOwnerServesAStreamThatTheSenderCannotOpen`.

**Cost.** While lookups are that slow, a congested owner keeps its streams.

**What failed.** The first failure's log does not show why the relay ended. The test uses a handover, which needs no load.
