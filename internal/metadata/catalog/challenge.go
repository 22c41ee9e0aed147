package catalog

import (
	"context"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

// ChallengeError refuses a takedown that may have been sent before the loss of the catalog. Until the rebuild
// has restored the used requests, only an attempt that repeats Challenge is known to be newer. It wraps ErrUnavailable.
type ChallengeError struct{ Challenge string }

func (e *ChallengeError) Error() string {
	return fmt.Sprintf("the catalog is being rebuilt, and cannot recognize a delayed duplicate: repeat the request with %s: %s", api.IdempotencyChallengeHeader, e.Challenge)
}

func (e *ChallengeError) Unwrap() error { return kv.ErrUnavailable }

// RequireChallenge is for an attempt that a proxy may have delayed. received is the ChallengeError.Challenge
// that it repeats, or "". Call it before DeriveAttempt.
func (a *Attempt) RequireChallenge(received string) { a.receivedChallenge = &received }

// checkChallenge returns a *ChallengeError if the attempt in ctx may precede its shard's last loss of commits.
// It must run within runConfirmed.
func checkChallenge(ctx context.Context) error {
	attempt := GetAttempt(ctx)
	if attempt == nil || attempt.receivedChallenge == nil {
		return nil
	}
	if expected := fmt.Sprintf("%016x", xxh3.HashString(getHistory(ctx).id)); *attempt.receivedChallenge != expected {
		return &ChallengeError{Challenge: expected}
	}
	return nil
}
