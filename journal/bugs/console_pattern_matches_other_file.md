# console_pattern_matches_other_file

**Found by** a model-run check of the console.

**Symptom** Saving `still [1].jpg` published `still 1.jpg`, and a misspelled line was saved without effect.

**Cause** Each line was sent as a pattern, unchecked.

**Fix** A line that is a listed file or directory is escaped, and a new line that matches nothing is refused.

**Test** `TestStalePages/Patterns` in `test/console`.

**Cost** None.
