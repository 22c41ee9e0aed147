//go:build !amd64 || purego

package widegcm

// IsSupported reports whether the package may be used.
func IsSupported() bool { return false }

const unsupportedMessage = "widegcm: called although IsSupported is false"

func substituteWord(uint32) uint32                           { panic(unsupportedMessage) }
func encryptCounters(*Key, *[blockSize]byte, []byte, []byte) { panic(unsupportedMessage) }
func hashBlocks(*Key, *element, []byte)                      { panic(unsupportedMessage) }
