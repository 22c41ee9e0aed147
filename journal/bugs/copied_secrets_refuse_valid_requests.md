# Copying a file of secrets refused valid requests

**Found by** a model-run check of the rotation of secrets.

**Symptom.** While an equal `scoped-tokens` was copied in place, as `scp` does, scoped tokens could get 401 for 2 s. With an invalid line in another file, copying `signing-keys` gave running streams 403.
A removal that came with a new invalid line took up to 4 s instead of 2 s.

**Cause.** A gateway ignored only the first read with an error. An empty `scoped-tokens` is no error, and a lasting error made no read the first.

**Fix.** Gateways read the files every second. A file without a secret keeps its previous ones for two reads, or for one if it is `scoped-tokens`.

**Test.** `TestCopyInPlaceRevokesNoSecret` and `TestRemovalAppliesWithinTwoSecondsBesideAnInvalidLine`.

**Cost.** Twice the reads. A `scoped-tokens` that stays empty for over 1 s cannot be told from a revocation, which must apply within 2 s.

**What failed.** The first fix accepted the secrets of both of the last two reads. A replaced token then stayed valid beside its successor for 1 s, which `TestRevocation` forbids.
