# viewer_forges_rows_of_delays

**Found by** the black-box check of the guards.

**Symptom.** A line feed in a player's CMCD session became a line of its own in `vodstore delays`.

**Cause.** Table cells were escaped like messages, which may have several lines.

**Fix.** Every cell of every table replaces line feeds too. JSON output keeps the text.

**Test.** `TestCellCannotAddALineOrAColumn`, which fails without it.

**Cost.** None.
