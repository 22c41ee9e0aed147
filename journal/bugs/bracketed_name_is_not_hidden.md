# bracketed_name_is_not_hidden

**Found by** a model-run check of the command line.

**Symptom** `files hide pilot --pattern 'poster [draft].jpg'` succeeded and hid nothing. `--public 'still[1].jpg'` published `still1.jpg`, and `import --exclude 'Unreleased [2027]'` imported that directory.

**Cause** Arguments were `path.Match` patterns, in which `[...]` is a character class, while the help and the docs named only `*`.

**Fix** The command line also reads an argument in its literal form, in which only `*` is special. A hide and an exclusion apply both forms, which needs no listing and so covers retained and unreadable versions.
A publish uses the literal form instead if that matches a file of the package. The API and stored patterns are unchanged.

**Test** `TestPatternSelectsBracketedName` in `internal/cli`. The bug is open for `--public` with standard input, which `TestUploadFromStandardInputPublishesBracketedName` shows.

**Cost** A hide of `still[1].jpg` still hides `still1.jpg` too, and prints it. A publish falls back to the class in a package without the literal name, and for standard input, which cannot be listed before the request.

**What failed** Rejected without a trial: always escaping brackets, because a script that hides `[0-9]*.jpg` would silently stop hiding; and matching literally in the gateway, which would publish more files of stored patterns.
