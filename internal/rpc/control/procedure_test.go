package control

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMessageWithInvalidUTF8IsDecoded(t *testing.T) {
	const latin1Text = "caf\xe9"
	encoded, err := encoding.Marshal(latin1Text)
	require.NoError(t, err)
	var decoded string
	require.NoError(t, decoding.Unmarshal(encoded, &decoded))
	require.Equal(t, latin1Text, decoded)
}
