//go:build !purego

package widegcm

import (
	"crypto/fips140"

	"golang.org/x/sys/cpu"
)

// IsSupported reports whether the package may be used. GODEBUG=fips140=on and GODEBUG=cpu.avx512f=off each forbid that.
func IsSupported() bool {
	x86 := &cpu.X86
	return x86.HasAES && x86.HasBMI2 && x86.HasAVX512F && x86.HasAVX512BW && x86.HasAVX512VL && x86.HasAVX512VAES && x86.HasAVX512VPCLMULQDQ && !fips140.Enabled()
}

// substituteWord applies the S-box to each byte.
func substituteWord(word uint32) uint32

// encryptCounters sets destination to source XOR the encryptions of counter and its successors.
//
//go:noescape
func encryptCounters(key *Key, counter *[blockSize]byte, destination, source []byte)

// hashBlocks adds data, padded with zeros to whole blocks, to a GHASH.
//
//go:noescape
func hashBlocks(key *Key, state *element, data []byte)
