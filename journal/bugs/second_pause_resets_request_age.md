# second_pause_resets_request_age

**Found by** a model-run check of keyed writes across a loss of the catalog.

**Symptom.** A paused gateway held first attempts across a rebuild, ran for a moment, and was paused again for 3 or 4 s. It then applied up to 98 of 100 deletes of premieres,
whose retries had succeeded before the loss, to later announcements. Writes of videos were refused, because their markers name the request.

**Cause.** `pause.Clock` remembered only the last pause, and counted the 3 s for reading held input on the wall clock. A second pause replaced the first, and a shorter one used up the 3 s.

**Fix.** A pause that begins within those 3 s continues the earlier one, and a gap between two ticks counts as at most one interval of running time.

**Test.** `TestInputDelaySpansConsecutivePauses`.

**Cost.** A gateway that is paused repeatedly dates requests from the first pause until it has run for 3 s.

**What failed.** Deletes of videos did not show it. Two further pauses of just under 3 s, with almost no running time between them, still look like running time.
