# import_gives_up_behind_load_balancer

**Found by** a model-run check of the clients.

**Symptom.** While a balancer answered 502, titles failed after 10 s instead of 6 hours.

**Cause.** `import` had its own, shorter list of transient errors.

**Fix.** It uses the client's, `client.IsTransient`.

**Test.** `TestImportOutlastsErrorsOfALoadBalancer`.

**Cost.** None.
