# s3_commit_drops_content_encoding

**Found by.** A model-run tester of clients and connectors.

**Symptom.** A commit accepted objects with `Content-Encoding: gzip`, and viewers got the compressed bytes without that header.

**Cause.** The archive of a commit has only names and bytes.

**Fix.** A commit gets 422, and names the key, if an object declares a compression. Values that tools store by mistake, such as `utf-8`, are ignored. Decoding was rejected, because a committed object is a range of the video's source, and must keep its bytes.

**Test.** `TestKeysAndVideosAgree/ContentEncoding` in `test/s3`.

**Cost.** A prefix with such an object, even a private or mislabeled one, needs it rewritten or deleted before its next commit.

**What failed.** Nothing.
