# A rebuild posted a purge event while a gateway still served the video

**Found by** a model-run check of the core.

**Symptom.** The only event of a delete during a rebuild arrived after 1 s. A gateway that was cut off served the segment for 8 s, so a cache could fill again.

**Cause.** A recovered notice is due at once, so that each attempt of the rebuild writes the same key.

**Fix.** Its first claim only postpones it by 10 s.

**Test.** `TestRecoveredNoticeIsPostedAfterThePurgeDelay`.

**Cost.** The recovered events of older writes wait 10 s too. A gateway of v0.6.0 still posts at once.
