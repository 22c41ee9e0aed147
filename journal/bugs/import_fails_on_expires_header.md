# import_fails_on_expires_header

**Found by** the black-box check of the libraries.

**Symptom** An object with `Expires: 0` failed after the whole retry timeout.

**Cause** minio-go fails a response whose `Expires` is no HTTP date.

**Fix** The transport deletes that header.

**Test** `TestInvalidExpiresHeaderIsIgnored`.

**Cost** None.
