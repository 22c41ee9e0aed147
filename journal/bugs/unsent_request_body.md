# unsent_request_body

**Found by** a model-run check of playback.

**Symptom.** 120 segment requests that declared a body and sent none stopped all playback of a gateway.

**Cause.** net/http discards an unread body within the handler's first write, without a deadline, while the handler holds its share of the read budget.

**Fix.** `response.AddDeadlines` wraps every public request. It reads the body of a GET or HEAD before the handler runs, and answers 400 after 5 s. For any other unread body it sets a read deadline when the response begins.

**Test.** `TestUnsentBodyDoesNotHoldTheHandler`.

**Cost.** One small allocation for each request.

**What failed.** Refusing every GET with a body was proposed. An HTTP/2 request whose headers do not end the stream has an unknown length, and would have been refused too.
