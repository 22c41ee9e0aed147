# An empty bound counted as none

**Found by** the black-box check of recorded requests.

**Symptom.** An upload with `available_from=` played at once, and `{"until": "0001-01-01T00:00:00Z"}` revived an expired video. `deleted_by=` listed the deletes of all tokens.

**Cause.** Handlers took an empty text and the zero time for an absent value.

**Fix.** The router refuses an empty parameter unless `api/openapi.yaml` has `allowEmptyValue`, and an empty condition. The bounds of a period are decoded as optional texts. The command line refuses the zero time.

**Test.** `TestEveryWriteRefusesAnUnknownOrEmptyCondition`, `TestAvailability` and `TestZeroTimeIsNoAbsentBound`.

**Cost.** A program that sends empty parameters gets 400, except for cursors, prefixes, `search`, a link's `type` and `file`, and a track's attributes.
