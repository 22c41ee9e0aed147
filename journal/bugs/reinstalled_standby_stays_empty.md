# A reinstalled standby stays empty

**Found by** the model-run black-box follow-up check.

**Symptom.** It had 0 of 5 videos, and `site --max-lag` passed.

**Cause.** The running mirror stored its old checkpoint on the empty cluster, which had the same ID, and its next session resumed from that.

**Fix.** A site has an incarnation, which changes with a recovery of its catalog and whenever it begins to follow. A checkpoint names it, the standby ignores one of another incarnation or role, and a session ends when it changes.

**Test.** `TestMirrorFillsAStandbyThatIsInstalledAgain`.

**Cost.** New fields in the site and the checkpoint. Every rebuild of a standby now causes a comparison.

**What failed.** A check of the role alone would not do: another process of the mirror may already have demoted the new cluster, with the same revision.
