# public_file_listing_races_removal

**Found by** a model-run check of the histories of keyed writes.

**Symptom.** `GET public-files` during a delete answered 200 and listed a public file as hidden. v0.6.0 does so too.

**Cause.** It read the record and the patterns in two transactions, and took absent patterns for an empty list.

**Fix.** The second transaction reads the current record too, and is repeated if that is another version. File links had the same cause: see `purged_version_hides_public_file`.

**Test.** `TestCurrentPatternsAreFromOneRevision`.

**Cost.** The listing reads the record twice.
