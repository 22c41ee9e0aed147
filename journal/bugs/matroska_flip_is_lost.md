# matroska_flip_is_lost

**Found by** a model-run check of the clients and media formats.

**Symptom.** Mirrored Matroska video was served unmirrored, or upside down.

**Cause.** `ProjectionPoseYaw` was not read.

**Fix.** A yaw of 180 degrees mirrors the display matrix.

**Test.** `TestMatroskaPoseBecomesDisplayMatrix`.

**Cost.** An edit applies the mirroring to such a part of a stored title.

**What failed.** Nothing.
