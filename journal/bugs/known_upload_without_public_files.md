# known_upload_without_public_files

**Found by** a model-run check of recovery.

**Symptom.** A rebuild recovered an unacknowledged upload without its public files.

**Cause.** Its only marker was that of a repair, which had the record but no patterns.

**Fix.** The controller sends the patterns' markers with each pull of a whole copy, and the node stores them in one append with the record's.

**Test.** The model's saved schedule `seed-5460.txt`.

**Cost.** One catalog read for each move or repair. A node of v0.6.0 ignores the field.
