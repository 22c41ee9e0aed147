package widegcm

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func requireSupport(t testing.TB) {
	if !IsSupported() {
		t.Skip("the processor lacks AVX-512 with VAES and VPCLMULQDQ")
	}
}

func newReference(t testing.TB, key [KeySize]byte) cipher.AEAD {
	block, err := aes.NewCipher(key[:])
	require.NoError(t, err)
	reference, err := cipher.NewGCM(block)
	require.NoError(t, err)
	return reference
}

// allocateBeforeGuardPage returns memory after which any access faults.
func allocateBeforeGuardPage(t testing.TB, size int) []byte {
	memory, err := unix.Mmap(-1, 0, size+os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Munmap(memory)) })
	require.NoError(t, unix.Mprotect(memory[size:], unix.PROT_NONE))
	return memory[:size:size]
}

func TestEveryLengthMatchesTheStandardLibrary(t *testing.T) {
	requireSupport(t)
	const capacity = 128 << 10
	source := rand.NewChaCha8([32]byte{1})
	random, input, output := rand.New(source), allocateBeforeGuardPage(t, capacity), allocateBeforeGuardPage(t, capacity)
	for round := range 18_000 {
		length := round
		if round > 17_000 {
			length = random.IntN(capacity)
		}
		var key [KeySize]byte
		var nonce [NonceSize]byte
		plaintext, ciphertext, additionalData := input[capacity-length:], output[capacity-length:], make([]byte, round%601)
		for _, filled := range [][]byte{key[:], nonce[:], plaintext, additionalData} {
			_, _ = source.Read(filled)
		}
		expected, expanded := newReference(t, key).Seal(nil, nonce[:], plaintext, additionalData), NewKey(key)
		// The later piece is first, so a write beyond the earlier one would damage it.
		split := random.IntN(length + 1)
		expanded.XORKeyStream(&nonce, split, ciphertext[split:], plaintext[split:])
		expanded.XORKeyStream(&nonce, 0, ciphertext, plaintext[:split])
		require.True(t, bytes.Equal(expected[:length], ciphertext), "length %d, split %d", length, split)
		require.True(t, expanded.VerifyTag(&nonce, additionalData, ciphertext, expected[length:]), "length %d", length)

		expected[random.IntN(len(expected))] ^= 1 << random.IntN(8)
		require.False(t, expanded.VerifyTag(&nonce, additionalData, expected[:length], expected[length:]), "length %d", length)
		expanded.XORKeyStream(&nonce, 0, ciphertext, ciphertext)
		require.True(t, bytes.Equal(plaintext, ciphertext), "length %d in place", length)
	}
}

func TestShortDestinationPanics(t *testing.T) {
	requireSupport(t)
	require.Panics(t, func() {
		NewKey([KeySize]byte{}).XORKeyStream(&[NonceSize]byte{}, 0, make([]byte, 9, 10), make([]byte, 10))
	})
}

func BenchmarkSeal(b *testing.B) {
	requireSupport(b)
	var nonce [NonceSize]byte
	header, plaintext, output := make([]byte, 5), make([]byte, 16<<10), make([]byte, 17<<10)
	b.Run("widegcm", func(b *testing.B) {
		b.SetBytes(int64(len(plaintext)))
		for key := NewKey([KeySize]byte{}); b.Loop(); {
			key.XORKeyStream(&nonce, 0, output[5:], plaintext)
			key.ComputeTag(&nonce, header, output[5:][:len(plaintext)])
		}
	})
	b.Run("crypto/cipher", func(b *testing.B) {
		b.SetBytes(int64(len(plaintext)))
		for reference := newReference(b, [KeySize]byte{}); b.Loop(); {
			reference.Seal(output[:5], nonce[:], plaintext, header)
		}
	})
}
