# import_replaces_other_endpoints_video

**Found by** a model-run check of the clients.

**Symptom.** `import --replace` from a second S3 server with the same bucket and key replaced the first server's video.

**Cause.** A receipt did not name the server.

**Fix.** It records the endpoint. Another endpoint is another source, unless its listing has the same ETags, sizes and time. Deletes apply to all endpoints.

**Test.** `TestAccess/Import/OtherEndpoint`.

**Cost.** An object that changes together with its server's name needs `--reimport`.
