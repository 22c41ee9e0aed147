package api

// The headers with which a write takes effect at most once, however often it is sent.
const (
	// IdempotencyKeyHeader has the same random value in every attempt of one write.
	IdempotencyKeyHeader = "Idempotency-Key"
	// IdempotencyAgeHeader has the seconds since the client sent the first attempt that may have taken effect.
	IdempotencyAgeHeader = "Idempotency-Age"
	// IdempotencyChallengeHeader is in the 503 response to a delete or hide during a rebuild of the catalog. The next attempt repeats its value.
	IdempotencyChallengeHeader = "Idempotency-Challenge"
	// IdempotencyOutcomeHeader is OutcomeNotApplied in a 503 response to an attempt that has not taken effect.
	IdempotencyOutcomeHeader = "Idempotency-Outcome"
	OutcomeNotApplied        = "not-applied"
)
