# listed_patterns_cannot_be_saved

**Found by** a model-run check of hides.

**Symptom.** After hundreds of scattered hides in a large package, saving the listed public files got 400. If neither the public nor the hidden paths fitted 512 KiB, a hide also hid other files.

**Cause.** Both had to be stored as lists of paths.

**Fix.** A longer list is accepted, and stored as the files that it selects. If no list is exact, the stored pattern has a 48-bit digest of each public path. A digest that a hidden file shares is left out.

**Test.** `TestHides/LongListing`, `TestDigestPatternsSelectOnlyTheirPaths`.

**Cost.** A new stored format of up to 800 KB, which waits until every node is upgraded. A request body may have 40 MiB instead of 4.

**What failed.** Compressed paths would not fit for random names, and a bitmap needs the manifest in every check.
