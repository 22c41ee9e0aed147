# grown_file_leaves_truncated_video

**Found by** a model-run check of earlier fixes.

**Symptom.** A file grew after its last byte was sent. `upload` failed, but the video that it had created stayed, truncated.

**Cause.** The command undid only a replacement.

**Fix.** It deletes the video, if that has one version and on condition that it is the uploaded one.

**Test.** `TestAccess/GrowingFile/grown-new-file` and `grown-new-tus`.

**Cost.** This is an ordinary delete: `import` then omits the ID without `--reimport`. If the token may not delete, the video stays and the error says so.

**What failed.** Nothing.
