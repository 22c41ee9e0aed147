package spool

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// writeInRandomOrder returns a file whose pieces were written in any order, except for one that stays zero.
func writeInRandomOrder(t *testing.T, random *rand.Rand) (file *File, content []byte) {
	file, err := Directory(t.TempDir()).CreateFile()
	require.NoError(t, err)
	t.Cleanup(func() { file.Close() })
	bounds := []int{0}
	for range 8 {
		bounds = append(bounds, bounds[len(bounds)-1]+1+random.IntN(1<<random.IntN(17)))
	}
	content = make([]byte, bounds[len(bounds)-1])
	require.NoError(t, file.Truncate(int64(len(content))))
	for _, index := range random.Perm(len(bounds) - 1)[1:] {
		piece := content[bounds[index]:bounds[index+1]]
		for position := range piece {
			piece[position] = byte(random.Uint32())
		}
		_, err := file.WriteAt(piece, int64(bounds[index]))
		require.NoError(t, err)
	}
	return file, content
}

func TestFileReturnsItsBytesOrAnError(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		file, content := writeInRandomOrder(t, random)
		offset := random.IntN(len(content))
		destination := make([]byte, 1+random.IntN(len(content)-offset))
		_, err := file.ReadAt(destination, int64(offset))
		require.NoError(t, err)
		require.True(t, bytes.Equal(content[offset:][:len(destination)], destination), "seed %d", seed)
		count, err := file.ReadAt(make([]byte, len(content)+1), 0)
		require.Equal(t, []any{len(content), io.EOF, nil}, []any{count, err, file.CheckIntegrity()})
		require.NoError(t, ResumeFile(file.file, file.GetExtent()).VerifyResumedBytes())

		position := offset + random.IntN(len(destination))
		_, err = file.file.WriteAt([]byte{content[position] ^ 1<<random.IntN(8)}, int64(position))
		require.NoError(t, err)
		_, err = file.ReadAt(destination, int64(offset))
		require.ErrorIs(t, err, ErrCorrupt, "seed %d", seed)
		require.ErrorIs(t, file.CheckIntegrity(), ErrCorrupt)
		require.ErrorIs(t, ResumeFile(file.file, file.GetExtent()).VerifyResumedBytes(), ErrCorrupt)
	}
}

func TestFailedReadIsRememberedAndIsNoEndOfFile(t *testing.T) {
	for _, damage := range []func(*File) error{func(file *File) error { return file.file.Truncate(1) }, (*File).Close} {
		file, content := writeInRandomOrder(t, rand.New(rand.NewPCG(1, 0)))
		require.NoError(t, damage(file))
		_, err := file.ReadAt(content, 0)
		require.NotErrorIs(t, err, io.EOF)
		require.ErrorIs(t, file.CheckIntegrity(), ErrUnreadable)
	}
}

func TestEqualLossesOfTwoBlocksDoNotCancel(t *testing.T) {
	file, err := Directory(t.TempDir()).CreateFile()
	require.NoError(t, err)
	defer file.Close()
	_, err = file.Write(bytes.Repeat([]byte{1}, 2*blockBytes))
	require.NoError(t, err)
	_, err = file.file.WriteAt(make([]byte, 2*blockBytes), 0)
	require.NoError(t, err)
	require.ErrorIs(t, ResumeFile(file.file, file.GetExtent()).VerifyResumedBytes(), ErrCorrupt)
}

func BenchmarkFile(b *testing.B) {
	chunk := make([]byte, chunkBytes)
	b.SetBytes(64 * chunkBytes)
	for b.Loop() {
		file, err := Directory(b.TempDir()).CreateFile()
		require.NoError(b, err)
		for range 64 {
			_, _ = file.Write(chunk)
		}
		_, err = io.CopyBuffer(struct{ io.Writer }{io.Discard}, io.NewSectionReader(file, 0, 64*chunkBytes), chunk)
		require.NoError(b, err)
		require.NoError(b, file.Close())
	}
}
