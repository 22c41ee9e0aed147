# An open response outlasted the delete of its video

**Found by** a model-run check of access.

**Symptom.** A viewer who had requested a single-file rendition received its remaining 99 MiB 25 s after the delete.

**Cause.** A response was authorized once. Only MP4 links checked removals between their writes, and even one write can wait for a slow client for minutes.

**Fix.** `response.Guard` repeats a response's checks every second from its first byte on, and closes the connection or resets the HTTP/2 stream. It covers streams, relayed
responses, both kinds of links and `/source`. A response that has waited over a second for its first byte is checked again and gets an ordinary error, because nginx
takes a connection without a response for a failed gateway. `takedown.Lease` makes the monitor look up a version that is not open after a gap in the log of removals.

**Test.** `TestRevocationEndsOpenResponses` in `test/cluster`, and `response/guard_test.go`.

**Cost.** One timer for each response. Bytes that a socket or nginx has already buffered still arrive.

A source download is ended only once it is 8 s old (`TestDeleteEndsOnlyLongDownloads`). Ending it at once failed short downloads that overlapped a delete, which the history checker reported.
