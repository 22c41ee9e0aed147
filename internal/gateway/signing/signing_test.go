package signing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
)

var (
	now    = time.Unix(1_800_000_000, 0)
	claims = Claims{Reference: video.Reference{ID: "pilot", Version: video.Version{1}}, StreamID: 7, ExpiresAt: now.Add(time.Hour)}
)

func TestVerifyAcceptsEveryListedKey(t *testing.T) {
	token := Keys{"old"}.Sign(claims)
	verified, err := Keys{"new", "old"}.Verify(token, claims.Reference, now)
	require.NoError(t, err)
	require.Equal(t, claims, verified)
	_, err = Keys{"new"}.Verify(token, claims.Reference, now)
	require.ErrorIs(t, err, ErrInvalid)
}

func TestVerifyRejectsExpiredToken(t *testing.T) {
	_, err := Keys{"key"}.Verify(Keys{"key"}.Sign(claims), claims.Reference, claims.ExpiresAt)
	require.ErrorIs(t, err, ErrExpired)
}

func TestTokenIsBoundToVideoAndVersion(t *testing.T) {
	token := Keys{"key"}.Sign(claims)
	for _, reference := range []video.Reference{{ID: "pilot2", Version: claims.Version}, {ID: "pilot"}} {
		_, err := Keys{"key"}.Verify(token, reference, now)
		require.ErrorIs(t, err, ErrInvalid)
	}
}

func FuzzVerifyAcceptsOnlyTheSignedToken(f *testing.F) {
	token := Keys{"key"}.Sign(claims)
	f.Add(token)
	f.Add(token + "\n")
	for index := range token {
		f.Add(token[:index] + "A" + token[index+1:])
	}
	f.Fuzz(func(t *testing.T, candidate string) {
		_, err := Keys{"key"}.Verify(candidate, claims.Reference, now)
		require.Equal(t, candidate == token, err == nil)
	})
}
