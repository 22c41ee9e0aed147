package erasure

import (
	"bytes"
	"encoding/hex"
	"math/bits"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sovira/vodstore/internal/format/video"
)

var testVersion = video.Version{1, 2, 3}

func generateObject(size int) []byte {
	object := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(object)
	return object
}

func TestAnyEightFragmentsDecode(t *testing.T) {
	for _, size := range []int{0, 1, 7, 8, 9, 16384, 100_003} {
		object := generateObject(size)
		blocks := Encode(testVersion, 5, object)
		for present := range uint(1 << video.TotalFragments) {
			if count := bits.OnesCount(present); count != 7 && count != 8 {
				continue
			}
			output := bytes.Repeat([]byte{0xee}, video.DataFragments*FragmentSize(size))
			var fragments [video.TotalFragments][]byte
			for index := range fragments {
				if present&(1<<index) != 0 {
					fragments[index] = blocks.Block(index)[BlockHeaderSize:]
				}
			}
			if fragments[0] != nil { // One fragment is already in place.
				fragments[0] = output[:copy(output, fragments[0])]
			}
			if err := Decode(output, &fragments); bits.OnesCount(present) == 7 && size > 0 {
				require.Error(t, err)
			} else {
				require.NoError(t, err)
				require.True(t, bytes.Equal(object, output[:size]), "size=%d present=%012b", size, present)
			}
		}
	}
}

func TestChecksumBindsContentAndIdentity(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fragment := rapid.Uint8Range(0, video.TotalFragments-1).Draw(t, "fragment")
		block := Encode(testVersion, 7, rapid.SliceOf(rapid.Byte()).Draw(t, "object")).Block(int(fragment))
		require.NoError(t, VerifyBlock(testVersion, fragment, 7, block))
		require.EqualValues(t, len(block), ParseBlockSize(block))
		require.ErrorIs(t, VerifyBlock(video.Version{9}, fragment, 7, block), ErrCorrupt)
		require.ErrorIs(t, VerifyBlock(testVersion, fragment^1, 7, block), ErrCorrupt)
		require.ErrorIs(t, VerifyBlock(testVersion, fragment, 8, block), ErrCorrupt)
		require.ErrorIs(t, VerifyBlock(testVersion, fragment, 7, block[:len(block)-1]), ErrCorrupt)
		bit := rapid.IntRange(0, 8*len(block)-1).Draw(t, "bit")
		block[bit/8] ^= 1 << (bit % 8)
		require.ErrorIs(t, VerifyBlock(testVersion, fragment, 7, block), ErrCorrupt)
	})
}

// Stored blocks must stay readable when the library or its default matrix changes.
func TestStoredFormatIsStable(t *testing.T) {
	blocks := Encode(testVersion, 7, []byte("0123456789abcde"))
	require.Equal(t, "02000000614cc3a1a789683265000200000082fd75bef3c270d1f745020000000072579fb041d01a797402000000a147a5903dfca59383aa02000000e445294bf192607a4bce", hex.EncodeToString(blocks.Bytes()[7*BlockSize(15):]))
}

func FuzzVerifyBlock(f *testing.F) {
	f.Add(Encode(testVersion, 0, []byte("object")).Block(0))
	f.Fuzz(func(t *testing.T, block []byte) {
		if VerifyBlock(testVersion, 0, 0, block) == nil {
			sealed := bytes.Clone(block)
			SealBlock(testVersion, 0, 0, sealed)
			require.Equal(t, sealed, block)
		}
	})
}
