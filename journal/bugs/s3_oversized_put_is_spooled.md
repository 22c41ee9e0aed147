# An oversized S3 PUT was spooled before its refusal

**Found by** the black-box check of tokens and limits.

**Symptom.** A `PUT` of 1 GiB was spooled up to `--max-upload-bytes`, and its connection then reset.

**Cause.** The declared size was not checked.

**Fix.** `openBody` compares it with the limit and the spool's free space first. A refusal no longer reads a body of over 64 MiB. A signed write also refuses a key of over 1,024 bytes.

**Test.** `TestGuards/OversizedBody`.

**Cost.** None.
