# table_preamble_is_rejected

**Found by** a model-run check of the clients.

**Symptom.** `files hide --from` rejected a line of white space, and `import --mapping` rejected Excel's first line `sep=,`. Neither changed anything.

**Cause.** The list's reader skipped only empty cells, and both readers required the table to start in the first row.

**Fix.** `csvfile.Open` skips leading blank rows and the hint, also for `view-counts`. The list's reader skips any blank row. The delimiter is still detected from the table.

**Test.** `TestFileListIgnoresBlankLinesAndDelimiterHint`, `TestMappingSelectsAndCombinesKeys`.

**Cost.** None.

**What failed.** Nothing. Accepting a table in any row would silently drop the malformed lines above it.
