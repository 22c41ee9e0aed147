# A failback ignores a takedown that was repeated right after the link failed

Open.

**Found by** model-run histories of two sites.

**Symptom.** A video is withdrawn on both sites, and the link fails. The standby is promoted and publishes it. The former primary then acknowledges another withdrawal. After the failback the video is published.

**Cause.** A takedown that changes nothing is recorded only while a mirror's checkpoint is over 5 s old, which a gateway notices within 15 s. An earlier one leaves nothing for the merge.

**Test.** `TestFailbackKeepsATakedownRepeatedRightAfterTheLinkFails` is expected to fail. With a minute before the withdrawal, the same history passes.

**Not built.** Recording every repeated takedown, for its [cost](../second-site.md#restrictions-after-the-selection-of-a-version).
