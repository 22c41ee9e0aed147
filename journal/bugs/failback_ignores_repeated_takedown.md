# A failback ignores a takedown that was repeated right after the link failed

Fixed.

**Found by** model-run histories of two sites.

**Symptom.** A video is withdrawn on both sites, and the link fails. The standby is promoted and publishes it. The former primary then acknowledges another withdrawal. After the failback the video is published.

**Cause.** A takedown that changed nothing was recorded only while a mirror's checkpoint was over 5 s old, which a gateway noticed within 15 s. An earlier one left nothing for the merge, and so did any after a rebuild had dropped the checkpoints.

**Fix.** A cluster that has ever been a site of a mirror records every takedown. The mirror stores a first checkpoint on its source before it copies anything, which gives the source a site state, and markers preserve that. The timer and the comparison with the time of the promotion are gone.

**Cost.** On such a cluster, a job that repeats a period or a hide makes one write for each video, which the mirror reads. A cluster without a standby is unaffected.

**Tests.** `TestFailbackKeepsARepeatedTakedownOfTheFormerPrimary`. The checker of the seeded histories no longer omits the former primary's takedowns without effect.
