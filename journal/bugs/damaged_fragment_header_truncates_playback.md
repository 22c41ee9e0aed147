# damaged_fragment_header_truncates_playback

**Found by** a model-run check of the media formats.

**Symptom.** A fragmented MP4 with a zeroed `moof` header was accepted and cut short.

**Cause.** A zero header was taken for the end of the file.

**Fix.** `checkFragmentHeader` refuses a zero size or type unless only zeros follow, and a `moof` with a damaged type. A zero header inside a fragment is refused too.

**Test.** `TestDamagedFragmentHeaderIsRefused`.

**Cost.** A fragmented file with a trailer that is no box gets 422 even if it has no fragment.

**Limits.** An `mdat` whose size alone is zeroed is valid syntax and still ends the file.
