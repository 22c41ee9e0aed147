# console_cancels_other_premiere

**Found by** a model-run check of the console.

**Symptom** Cancel removed a premiere that had been announced since the last refresh, and Announce replaced it.

**Cause** The requests were unconditional.

**Fix** A premiere has an `ETag`. Its `PUT` and `DELETE` check `If-Match` and `If-None-Match` in their transaction, and the console limits both to the displayed premiere.

**Test** `TestOutdatedActions/Premiere`, `ConcurrentPremiere` and `PremiereOnOldGateway` in `test/console`.

**Cost** One more request. A gateway of v0.6.0 refuses the conditions, so there the console only compares the premiere before it writes.

**What failed** The first fix only read the premiere again, and missed a change between the two requests.
The second made Announce fail with 400 whenever a load balancer sent it to a gateway of v0.6.0.

**Independent check** by a model. `ConcurrentPremiere` clicked by coordinates while the schedule card could move the button, so it was wrong. Its assertions are unchanged, and two other tests still click Announce by coordinates once that card has loaded.
