# piped_upload_fails_behind_http2_proxy

**Found by** a model-run check of the clients.

**Symptom.** `upload ID -` and `UploadStream` failed after their last byte behind an nginx with HTTP/2. v0.6.0 worked.

**Cause.** They send the digest as a trailer. nginx 1.22 closes an HTTP/2 connection on any trailer of a request.

**Fix.** The default client sends such an upload over HTTP/1.1. With a `Config.HTTPClient` that negotiates HTTP/2, it omits the trailer.

**Test.** `TestUploadStreamSendsNoTrailerOverHTTP2`.

**Cost.** A streamed upload needs its own connection. With such a custom client, its digest is compared only after the commit, as behind a proxy that drops trailers.
