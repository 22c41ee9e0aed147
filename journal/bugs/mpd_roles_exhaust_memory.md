# mpd_roles_exhaust_memory

**Found by** a model-run check of the media formats.

**Symptom.** An MPD of 1.6 MB exhausted the memory of a gateway.

**Cause.** Each representation copied all of its set's descriptors.

**Fix.** A set's descriptors are evaluated once, and at most 8 unknown roles are kept.

**Test.** `TestRepresentationsInheritBoundedRoles`.

**Cost.** None.
