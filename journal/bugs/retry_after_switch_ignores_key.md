# retry_after_switch_ignores_key

**Found by** a model-run tester of the second site. v0.8.0 has it too.

**Symptom** A write took effect and lost its response, and the sites then switched. On the promoted site, its retry applied again, so it ended a later withdrawal or deleted a later upload.
On the demoted site, the retry got a final 409, which denied its effect.

**Cause** The absence of a receipt counted as proof that no attempt had taken effect, but the mirror copies no receipts. A standby refuses a write before it reads one.

**Fix** A promotion after the first attempt counts like a recovery of the catalog: the retry proceeds only if the video is unchanged since, and otherwise gets `outcome_unknown`.
A standby's refusal of a retry has `outcome_unknown` too. Both need the `Idempotency-Age` of a retry.

**Test** `TestRetryThatSpansAPromotionRequiresAnUnchangedVideo`, `TestLinksAndStreamsWorkOnBothSites` and the script.

**Cost** One more key in an existing read. A retry that spans a promotion is refused if only the mirror has written the video since.

**Rejected** Mirroring receipts would miss those of a failover, and needs a format. Reading the receipt on a standby would answer only on the site of the first attempt.
