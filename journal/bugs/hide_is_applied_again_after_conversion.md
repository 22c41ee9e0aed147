# hide_is_applied_again_after_conversion

**Found by** a model-run check of the fix of [returned_nodes_undo_hide](returned_nodes_undo_hide.md).

**Symptom.** After a hide, a publish, `convert` and a rebuild, the published file got 404.

**Cause.** A conversion has the commit order of its origin, and its patterns got order 2. So the stored hiding seemed to follow both.

**Fix.** A conversion copies the order of its origin's patterns, in the catalog and in its marker. The time of the conversion would instead exempt it from a hiding that only lost nodes have.

**Test.** `TestConversionKeepsAPublicationThatFollowsAHide`.

**Cost.** None. A conversion by a gateway of v0.6.0 still gets order 2.
