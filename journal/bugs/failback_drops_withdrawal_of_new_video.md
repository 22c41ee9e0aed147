# A failback drops the withdrawal of an unmirrored video

**Found by** the model-run black-box check of the second site.

**Symptom.** After another upload on the promoted site, both sites served the withdrawn video.

**Cause.** Restrictions were merged only within one video, and the former primary's version then joined the unrestricted one.

**Fix.** The availability belongs to the ID. If both sites have written, the intersection applies, and a conflict says so.

**Test.** `TestResultOfAFailbackDependsOnNoClock`.

**Cost.** None.
