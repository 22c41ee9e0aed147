# A removed signing key stayed valid without a valid replacement

**Found by** a model-run check of access.

**Symptom.** With the leaked key commented out and a replacement that was too short, its paths still played.

**Cause.** `readSecrets` kept the previous keys unless the file had a valid one.

**Fix.** The gateway then uses a random key of its own, because every record needs a signed path, and health names it.

**Test.** `TestSecretsAndAuditLog` in `test/cluster`.

**Cost.** Paths that are issued meanwhile work only on that gateway, until the file is corrected.
