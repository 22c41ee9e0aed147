# track_attribute_edit_is_ignored

**Found by** a model-run check of the media formats.

**Symptom.** An acknowledged attribute edit had no effect.

**Cause.** `SetAttributes` changed an entry in place, and a later entry addressed the same track in another way.

**Fix.** New values are appended, and the values that they replace are removed.

**Test.** `TestLastAttributeEditApplies`.

**Cost.** None.
