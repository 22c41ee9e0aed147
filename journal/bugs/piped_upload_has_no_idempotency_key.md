# piped_upload_has_no_idempotency_key

**Found by** a model-run check of retried writes.

**Symptom.** A load balancer repeated the `PUT` of `upload ID -` on another gateway, which undid a delete.

**Cause.** `UploadStream` sent no key, because the client itself never repeats its body.

**Fix.** It sends one.

**Test.** `TestUploadStreamSendsAnIdempotencyKey`.

**Cost.** One receipt for each such upload.
