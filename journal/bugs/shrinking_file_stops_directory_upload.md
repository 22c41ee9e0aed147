# shrinking_file_stops_directory_upload

**Found by** a model-run check of the clients.

**Symptom.** One file that was truncated during its transfer ended a directory's upload with "no response from the gateway".

**Cause.** net/http's error for a short body was taken for a network error.

**Fix.** An early end of the source is an error of the source.

**Test.** `TestShrinkingSourceIsNoFailureOfTheGateway`.

**Cost.** None.
