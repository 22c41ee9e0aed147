# view_counts_drops_rows_after_quote

**Found by** a model-run check of the clients.

**Symptom.** After the TSV cell `"Hamlet" rehearsal`, `view-counts` ignored the rest of the file.

**Cause.** With `LazyQuotes`, a cell that starts with a quote extends to the next closing quote.

**Fix.** A TSV cell is quoted only if it is well-formed, and does not have both tabs and line breaks. Other quotes are literal. Mapping files share the reader.

**Test.** `TestLiteralQuoteInTSVHidesNoRow`.

**Cost.** A quoted TSV cell has at most 64 KiB.
