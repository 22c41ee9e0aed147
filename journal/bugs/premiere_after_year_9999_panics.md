# premiere_after_year_9999_panics

**Found by** a model-run check of assumptions about libraries.

**Symptom.** A premiere at `9999-12-31T23:59:59-05:00` got no response.

**Cause.** That is the year 10000 in UTC, for which `encodeValue` panics.

**Fix.** `putPremiere` answers 400.

**Test.** `TestPremiereAfterTheYear9999IsRefused`.

**Cost.** None.
