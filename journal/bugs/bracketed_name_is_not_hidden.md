# bracketed_name_is_not_hidden

**Found by** a model-run check of the command line.

**Symptom** `files hide pilot --pattern 'poster [draft].jpg'` succeeded and hid nothing. `--public 'still[1].jpg'` published `still1.jpg`, and `import --exclude 'Unreleased [2027]'` imported that directory.

**Cause** Arguments were `path.Match` patterns, in which `[...]` is a character class, while the help and the docs named only `*`.

**Fix** The command line also reads an argument in its literal form, in which only `*` is special. An exclusion applies both forms, which needs no listing and so covers retained and unreadable versions.
A publish uses the literal form instead if that matches a file of the package. The API and stored patterns are unchanged.
If the forms differ, a tar archive from standard input is copied to a temporary file, so that it can be listed before the request.

**Test** `TestPatternSelectsBracketedName` and `TestUploadFromStandardInputPublishesBracketedName` in `internal/cli`.

**Cost** A publish falls back to the class in a package without the literal name.
With `[`, `?` or `\` in `--public`, an archive from standard input needs its size in `TMPDIR`, and its upload starts after its last byte.

**What failed** Rejected without a trial: always escaping brackets, because a script that hides `[0-9]*.jpg` would silently stop hiding; and matching literally in the gateway, which would publish more files of stored patterns.

## The hide also selected other files

A model-run black-box check of the HTTP API showed that `files hide --pattern 'still[1].jpg'` also hid `still1.jpg`,
because the command sent both forms. It now sends the literal form first, and the other only if that matches nothing or
cannot be checked, as during a rebuild. That costs one more request for a real character class.
`TestPatternSelectsBracketedName` expects only the named file.
