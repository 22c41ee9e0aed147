// Package widegcm is AES-128-GCM with the 512-bit AES and carry-less multiplication instructions of x86-64,
// which crypto/aes does not use (journal/tls-records.md). Encryption and authentication are separate
// passes, so a message can be gathered from pieces, and verified before it is decrypted into pieces.
// No branch or address depends on a key or on the data.
package widegcm

import (
	"crypto/subtle"
	"encoding/binary"
	"math/bits"
)

// The sizes in bytes.
const (
	KeySize   = 16
	NonceSize = 12
	TagSize   = 16
)

const (
	blockSize  = 16
	roundCount = 10
	// GHASH reduces once for powerCount blocks. A vector may start at the last power, so paddingCount zero blocks follow it.
	powerCount, paddingCount = 32, 3
	// firstCounter is that of a message's first block. The one before it masks the tag.
	firstCounter = 2
)

// element is a value of GHASH's field in the byte order of POLYVAL (RFC 8452, appendix A), low word first.
type element [2]uint64

// Key is an expanded key. It is immutable.
type Key struct {
	roundKeys [4 * (roundCount + 1)]uint32
	powers    [powerCount + paddingCount]element // of the hash key, in descending order
}

// NewKey expands key. It requires IsSupported.
func NewKey(key [KeySize]byte) *Key {
	k := new(Key)
	for index := range 4 {
		k.roundKeys[index] = binary.LittleEndian.Uint32(key[4*index:])
	}
	roundConstants := [roundCount]uint32{0x01, 0x02, 0x04, 0x08, 0x10, 0x20, 0x40, 0x80, 0x1b, 0x36}
	for index := 4; index < len(k.roundKeys); index++ {
		word := k.roundKeys[index-1]
		if index%4 == 0 {
			word = substituteWord(bits.RotateLeft32(word, -8)) ^ roundConstants[index/4-1]
		}
		k.roundKeys[index] = k.roundKeys[index-4] ^ word
	}

	var zero, hashKey [blockSize]byte
	encryptCounters(k, &zero, hashKey[:], zero[:])
	high, low := binary.BigEndian.Uint64(hashKey[:]), binary.BigEndian.Uint64(hashKey[8:])
	overflow := -(high >> 63)
	power := element{low<<1 ^ overflow&1, (high<<1 | low>>63) ^ overflow&(0xc2<<56)} // The hash key times x.
	for index := powerCount - 1; index >= 0; index-- {
		k.powers[index] = power
		hashBlocks(k, &power, zero[:])
	}
	return k
}

// XORKeyStream encrypts or decrypts the bytes from offset on of the message that has nonce. destination
// is source, or does not overlap it.
func (k *Key) XORKeyStream(nonce *[NonceSize]byte, offset int, destination, source []byte) {
	destination = destination[:len(source):len(destination)]
	counter := newCounter(nonce, firstCounter+uint32(offset/blockSize))
	if skipped := offset % blockSize; skipped != 0 {
		var block [blockSize]byte
		count := copy(block[skipped:], source)
		encryptCounters(k, &counter, block[:], block[:])
		copy(destination, block[skipped:])
		counter, destination, source = newCounter(nonce, firstCounter+uint32(offset/blockSize)+1), destination[count:], source[count:]
	}
	encryptCounters(k, &counter, destination, source)
}

// ComputeTag returns the tag of a message. A nonce must be used for only one message.
func (k *Key) ComputeTag(nonce *[NonceSize]byte, additionalData, ciphertext []byte) (tag [TagSize]byte) {
	var state element
	var lengths [blockSize]byte
	binary.BigEndian.PutUint64(lengths[:], 8*uint64(len(additionalData)))
	binary.BigEndian.PutUint64(lengths[8:], 8*uint64(len(ciphertext)))
	hashBlocks(k, &state, additionalData)
	hashBlocks(k, &state, ciphertext)
	hashBlocks(k, &state, lengths[:])
	binary.BigEndian.PutUint64(tag[:], state[1])
	binary.BigEndian.PutUint64(tag[8:], state[0])
	counter := newCounter(nonce, firstCounter-1)
	encryptCounters(k, &counter, tag[:], tag[:])
	return tag
}

// VerifyTag reports whether tag is that of the message.
func (k *Key) VerifyTag(nonce *[NonceSize]byte, additionalData, ciphertext, tag []byte) bool {
	expected := k.ComputeTag(nonce, additionalData, ciphertext)
	return subtle.ConstantTimeCompare(expected[:], tag) == 1
}

func newCounter(nonce *[NonceSize]byte, value uint32) (counter [blockSize]byte) {
	copy(counter[:], nonce[:])
	binary.BigEndian.PutUint32(counter[NonceSize:], value)
	return counter
}
