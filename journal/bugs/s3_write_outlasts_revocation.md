# An S3 write outlasted the revocation of its token

**Found by** the black-box check of tokens and limits.

**Symptom.** A slow `PUT` was still read 12 s after the revocation. A `PUT` that waited for a node was stored, and a copy published a withdrawn video 46 s later. None had an audit line.

**Cause.** The token was checked only at the start and at the end of a body, and the audit looked it up afterwards.

**Fix.** Every S3 call runs under a context that the revocation cancels within 0.25 s of the reload (`secrets.WatchAccess`), which also interrupts a blocked read. A pack checks its writes before its commit, and is written again without the canceled ones. The audit also uses the tokens from the request's start.

**Test.** `TestGuards/RevokedBody` and `TestGuards/RevokedQueuedWrite`.

**Cost.** One timer for each call. The other writes of such a pack are stored about 0.5 s later.

**What failed.** Canceling the call alone left the third case, because packs are written under the store's context.
