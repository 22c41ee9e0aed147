# console_calls_dash_package_expired

**Found by** a model-run check of the console in Chromium.

**Symptom.** For a package that only DASH players can play, such as WebM, the video's page and `/watch` said "This stream has expired, or its version has been removed".

**Cause.** Its playback path returns the MPD. The built-in player took the first line for a variant's URI, and that request got 403.

**Fix.** The player recognizes the MPD before it chooses an engine, and says that the video needs a DASH player.

**Test.** `TestConsole/PackageWithoutHLS`.

**Cost.** None.
