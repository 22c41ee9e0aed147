# argument_bytes_are_replaced

**Found by** a model-run check of stored file names.

**Symptom.** `upload FILE` failed with "no such file" for a path in Latin-1. By reading, `download` wrote such a path under another name.

**Cause.** kong passes each string argument through JSON, which replaces the bytes that are not UTF-8.

**Fix.** Strings keep their bytes. kong's path types check the changed name, so they refuse such an argument and name the cause.

**Test.** `TestArgumentThatIsNotUTF8NamesNoOtherFile` fails with kong's own mappers.

**Cost.** A node whose `--data-dir` is not UTF-8 used a directory with U+FFFD in its name, and must now be given that name.
