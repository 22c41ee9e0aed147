# import_skips_directory_after_invalid_listing

**Found by** a model-run check of the clients.

**Symptom.** After an HTML page or an `Error` element with status 200, `import` omitted a directory and succeeded.

**Cause.** minio-go decodes any XML document as a listing.

**Fix.** A page with neither keys nor the bucket's name is a failure, and is retried.

**Test.** `TestOtherDocumentIsNoEmptyListing`.

**Cost.** None.
