# delayed_file_undoes_delete

**Found by** a model-run tester of the fix for [repeated_encoding_is_refused](repeated_encoding_is_refused.md), which caused it.

**Symptom.** With the rules `{id}/` and `{id}.mp4`, ffmpeg's single files waited for the pipeline of another video, and were published after their deletes. All later writes of ffmpeg in the bucket waited too, so an unrelated commit took 29 s.

**Cause.** The directory of such a key is the whole bucket. The store did not know a write during that wait, so a delete could not find it.

**Fix.** A write waits only for pipelines and writes below the prefix of its own video, and a single file for none. The delete of an absent single file also waits for the unread requests of its own gateway.

**Test.** `TestEncoders/FileBesideAPipeline`, which failed without the fix, and the script of this name.

**Cost.** Until the gateway has read the bucket's rules, which the pipeline's first write does, a write waits as before.
