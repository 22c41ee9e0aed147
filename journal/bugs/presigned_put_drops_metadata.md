# A presigned PUT's metadata was dropped

**Found by** a check of bugs that similar systems have reported.

**Symptom.** `x-amz-meta-` and `x-amz-tagging` in a presigned query were ignored.

**Cause.** Options were read only from headers.

**Fix.** A write's options are read once from its headers, query and form. Metadata, representation headers and checksums apply from each, and other options are [refused](s3_unsupported_call_overwrites_object.md). A `PUT` with a token keeps its metadata too.

**Test.** `TestInput/PresignedOptions`.

**Cost.** None.
