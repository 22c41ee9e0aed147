# purge_url_password_in_error

**Found by** a model-run check of access control.

**Symptom.** An invalid `--purge-url` was printed with its password.

**Cause.** The flag parser parsed the URL, and quotes a value that it refuses.

**Fix.** The flag is a string, which `Validate` parses. Its error omits the value.

**Test.** `TestInvalidPurgeURLIsNotPrinted`.

**Cost.** None.

**What failed.** `URL.Redacted` does not suffice: `user:secret@host` without a scheme parses as an opaque URL, and is printed whole.
