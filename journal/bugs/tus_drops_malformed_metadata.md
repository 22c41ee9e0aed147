# tus dropped malformed metadata

**Found by** the black-box check of imports and uploads.

**Symptom.** An `available_from` without base64 padding was dropped, so the video played at once. So were conditions and the digest.

**Cause.** tusd skips a pair that it cannot decode, and keeps the last of a repeated key.

**Fix.** A creation is refused for an undecodable or repeated pair, an empty value of an applied key, an unknown key that looks like a condition, bound or digest, and a condition that differs from its header. Other keys, such as `filename`, are still ignored.

**Test.** `TestMetadataThatWouldBeDroppedIsRefused`.

**Cost.** None.
