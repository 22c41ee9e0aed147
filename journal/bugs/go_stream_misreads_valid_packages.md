# go_stream_misreads_valid_packages

**Found by** a model-run check of the clients.

**Symptom.** The Go stream added another language to a variant that contained the default audio, and refused playlists that the gateway had accepted.

**Cause.** It skipped renditions without a URI, and its parser was stricter than the gateway's.

**Fix.** It uses the gateway's parser, and selects among all renditions of the group.

**Test.** `TestPresentationAcceptsWhatTheGatewayAccepts`.

**Cost.** None.
