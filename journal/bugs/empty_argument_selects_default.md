# empty_argument_selects_default

**Found by** a model-run search for other cases of [empty_file_flag_links_video](empty_file_flag_links_video.md).

**Symptom.** `rollback pilot ""` made the most recently replaced version current. `upload --replace film ""` stored the directory `film` under derived IDs, and replaced another video.

**Cause.** The commands did not distinguish an empty argument from a missing one.

**Fix.** Both refuse it as a usage error.

**Test.** `TestEmptyArgumentSelectsNoDefaultOfAWrite`.

**Cost.** None.
