# An open link outlasted a hide and the retirement of its key

**Found by** a model-run check of access.

**Symptom.** An open file link went on 20 s after its file was hidden, and an MP4 link after its key was retired.

**Cause.** See [open_response_outlasts_delete](open_response_outlasts_delete.md).

**Fix.** `playback.grant` also verifies the signature every second, and a public file's patterns every 3 s. The owner of a stream declines a forwarded request for a file that can be hidden,
because only the gateway that sends the response can end it.

**Test.** `TestRevocationEndsOpenResponses` in `test/cluster`.

**Cost.** One catalog read every 3 s for each open response of a public file, which ends after 8 s without metadata.
