# restore_drops_hides

**Found by** a model-run tester of the operator's tools.

**Symptom.** A restore of an export lost the hide of a referenced file, and that of a directory with an exception.

**Cause, fix, test and cost.** It is the part of [export_omits_state](export_omits_state.md) that the manual did not admit. The tester's script failed on v0.8.0, and passes with that fix.
