# go_stream_reports_outage_as_eof

**Found by** a model-run check of the clients.

**Symptom.** After a gateway's death, the error of `Stream.Next` matched `io.EOF`.

**Cause.** The client wrapped net/http's EOF for a closed connection.

**Fix.** It reports `io.ErrUnexpectedEOF`, for all requests.

**Test.** `TestOutageIsNotTheEndOfAStream`.

**Cost.** None.
