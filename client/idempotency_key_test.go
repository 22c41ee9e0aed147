package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNestedIdempotencyKeyStartsANewWrite(t *testing.T) {
	outer := WithIdempotencyKey(t.Context())
	require.NotEqual(t, getWriteState(outer).key, getWriteState(WithIdempotencyKey(outer)).key)
}
