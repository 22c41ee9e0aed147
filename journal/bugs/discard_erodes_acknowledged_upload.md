# discard_erodes_acknowledged_upload

**Found by** a model-run check of [final rebuilds](../final-rebuilds.md). No release has it.

**Symptom.** An acknowledged upload whose marker 4 homes had missed became ambiguous after two rebuilds, each without 4 other homes. A rebuild with all nodes did not recover it.

**Cause.** The first rebuild discarded 4 of the 8 markers beside copies. It counted, or wrote, further markers only on nodes without a copy. Those expire, or leave with a drained node, and the publisher does not repeat plain uploads.

**Fix.** A rebuild also writes a version's markers to each home that has the file and no marker, so every home that it has read keeps one.

**Test.** `TestDiscardsLoseNoUploadWhoseMarkerFourHomesHaveMissed`.

**Cost.** None: the rebuild already asked these homes for their files.
