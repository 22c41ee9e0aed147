// Package tlsrecord continues a TLS 1.3 connection after crypto/tls has made its handshake, with the same bytes on the wire.
// It encrypts from the caller's memory and decrypts into it with widegcm, and an idle connection holds no buffer
// (journal/tls-records.md). Other processors, TLS versions and ciphers stay with crypto/tls.
package tlsrecord

import (
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/sovira/vodstore/internal/platform/widegcm"
)

// The record layer of RFC 8446, section 5.
const (
	headerSize      = 5
	maxContentBytes = 1 << 14
	// recordOverhead is the header, the content type and the tag.
	recordOverhead = headerSize + 1 + widegcm.TagSize
	maxRecordBytes = maxContentBytes + recordOverhead
	legacyVersion  = 0x0303

	typeAlert           = 21
	typeHandshake       = 22
	typeApplicationData = 23

	// maxRecordsPerKey is below the limit of AES-GCM in section 5.5.
	maxRecordsPerKey = 1 << 24
)

// direction is the keys of one direction of a connection.
type direction struct {
	secret   []byte
	key      *widegcm.Key // nil until setSecret
	iv       [widegcm.NonceSize]byte
	sequence uint64 // of the next record
}

// expandLabel is HKDF-Expand-Label with an empty context.
func expandLabel(secret []byte, label string, length int) []byte {
	label = "tls13 " + label
	output, err := hkdf.Expand(sha256.New, secret, string([]byte{0, byte(length), byte(len(label))})+label+"\x00", length)
	if err != nil {
		panic(err) // It fails only for a length that exceeds 255 hashes.
	}
	return output
}

func (d *direction) setSecret(secret []byte) {
	*d = direction{
		secret: secret,
		key:    widegcm.NewKey([widegcm.KeySize]byte(expandLabel(secret, "key", widegcm.KeySize))),
		iv:     [widegcm.NonceSize]byte(expandLabel(secret, "iv", widegcm.NonceSize)),
	}
}

func (d *direction) updateKey() { d.setSecret(expandLabel(d.secret, "traffic upd", sha256.Size)) }

func (d *direction) getNonce() [widegcm.NonceSize]byte {
	nonce := d.iv
	binary.BigEndian.PutUint64(nonce[4:], binary.BigEndian.Uint64(nonce[4:])^d.sequence)
	return nonce
}

func getRecordSize(header []byte) int { return headerSize + int(binary.BigEndian.Uint16(header[3:])) }

// acceptRecord reports whether record is authentic and next in sequence, and then counts it.
func (d *direction) acceptRecord(record []byte) bool {
	if d.key == nil || len(record) < recordOverhead {
		return false
	}
	nonce, tagOffset := d.getNonce(), len(record)-widegcm.TagSize
	if !d.key.VerifyTag(&nonce, record[:headerSize], record[headerSize:tagOffset], record[tagOffset:]) {
		return false
	}
	d.sequence++
	return true
}

// appendRecord appends one record with the first bytes of pieces, whose elements it modifies, and returns the other bytes.
func (d *direction) appendRecord(output []byte, contentType byte, pieces [][]byte) (_ []byte, remaining [][]byte) {
	size := 0
	for index := 0; index < len(pieces) && size < maxContentBytes; index++ {
		size = min(size+len(pieces[index]), maxContentBytes)
	}
	start := len(output)
	output = slices.Grow(output, size+recordOverhead)[:start+size+recordOverhead]
	header, ciphertext, nonce := output[start:][:headerSize], output[start+headerSize:][:size+1], d.getNonce()
	d.sequence++
	header[0] = typeApplicationData
	binary.BigEndian.PutUint16(header[1:], legacyVersion)
	binary.BigEndian.PutUint16(header[3:], uint16(size+recordOverhead-headerSize))
	for offset := 0; offset < size; pieces = skipEmpty(pieces) {
		count := min(len(pieces[0]), size-offset)
		d.key.XORKeyStream(&nonce, offset, ciphertext[offset:], pieces[0][:count])
		pieces[0], offset = pieces[0][count:], offset+count
	}
	d.key.XORKeyStream(&nonce, size, ciphertext[size:], []byte{contentType})
	tag := d.key.ComputeTag(&nonce, header, ciphertext)
	copy(output[len(output)-len(tag):], tag[:])
	return output, pieces
}

func skipEmpty(pieces [][]byte) [][]byte {
	for len(pieces) > 0 && len(pieces[0]) == 0 {
		pieces = pieces[1:]
	}
	return pieces
}
