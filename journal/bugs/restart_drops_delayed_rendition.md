# restart_drops_delayed_rendition

**Found by** a model-run tester of the S3 endpoint.

**Symptom.** ffmpeg with `-http_persistent 1` had encoded a ladder again and exited. The gateway got SIGTERM, and the commit after its restart published the new video with the old audio, in 5 of 28 restarts.

**Cause.** A shutdown closes each connection after its current request. The unread ones had no intent, and a rendition that had stored only its unchanged init segment showed no overwrite.

**Fix.** If a shutdown closes a pipeline that still has input, the key of its last request counts as a lost write. The commit gets 409 until that key is written again, as by the next encoding.

**Test.** `TestEncoders/ShutdownDuringAPipeline`, which failed without the fix, and the script of this name.

**Cost.** The named key is stored, and stands for those that followed it. A shutdown during the very last request of a pipeline causes a needless 409.
