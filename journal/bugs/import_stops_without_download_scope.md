# import_stops_without_download_scope

**Found by** a model-run check of the clients.

**Symptom.** With a token of the scope `upload`, every `import --replace` stopped at a changed package that v0.6.0 had imported, and left the other titles.

**Cause.** The comparison of playlists downloads the video. Any 403 ends an import.

**Fix.** That 403 fails only the title, and the error names the scope.

**Test.** `TestMissingDownloadScopeFailsOnlyOneTitle`.

**Cost.** Replacing such a video still needs the scope `download`, or `--reimport`.
