# schedule_probabilities_exceed_eight

**Found by** a model-run check of premieres under faults.

**Symptom.** While a video had extra copies, the probabilities in `GET /v1/videos/{id}/schedule`, `vodstore info` and the console added up to about 10, although the API promises 8. Reads were not affected.

**Cause.** An extra copy holds a range of the video. The planner reports its probability among the reads of that range, and the API has no field for the range.

**Fix.** The schedule multiplies each probability by its range's share of the reads, as `vodstore plan` does.

**Test.** `TestScheduleWithPartialCopiesAddsUpToEight`.

**Cost.** An extra copy of a range that nobody reads yet shows 0, as before.

**What failed.** Nothing.
