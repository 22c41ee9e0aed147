# parsing_outlasts_client

**Found by** a model-run reading of the upload code.

**Symptom.** Parsing, remuxing and hashing a title went on after the client had left.

**Cause.** The media package takes no context.

**Fix.** The source that it gets fails every read once the context of the upload has ended.

**Test.** `TestParsingEndsWithTheRequest`.

**Cost.** None. Loops that read nothing still finish, within the limit on samples.

**What failed.** Nothing.
