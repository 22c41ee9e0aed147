// Package manifest describes the objects of one video version and how they form its renditions.
package manifest

// MaxObjectBytes limits one erasure-coded object.
const MaxObjectBytes = 128 << 20

// Object is one erasure-coded unit: a segment, an init segment, or part of the residual.
type Object struct {
	Size     uint32
	Checksum uint64 // XXH3-64 of the object's bytes, unseeded
}

// Manifest is stored whole in each of the 12 fragment files of a version.
type Manifest struct {
	// Objects are in playback order, followed by those that only a download needs.
	Objects []Object
}
