# import_hangs_on_old_gateway

**Found by** a model-run check of new clients with a cluster of v0.6.0.

**Symptom.** After one 502 from a load balancer, `upload` failed and `import` kept retrying that video. The commands of v0.6.0 succeed.

**Cause.** After a lost response, the client makes a gateway of v0.6.0 refuse the repetition. Nothing lifted that guard, and its error counted as transient, which `import` retries for 6 hours.

**Fix.** `Upload` lifts the guard if a lookup shows that nothing was committed: the ID has never existed, or it still has the required version and no retained one with this content. Otherwise the error is final. A tus upload that gets `outcome_unknown` is no longer sent again either.

**Test.** `TestGatewayWithoutReceiptsRepeatsOnlyAnUploadThatLeftNoVersion`, `TestResumableUploadWithAnUnknownOutcomeIsNotSentAgain`.

**Cost.** On v0.6.0, a first attempt that is still running can commit after the lookup, as with that release's own client. An unconditional overwrite or a delete still reports an unknown outcome there.
