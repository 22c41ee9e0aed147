// Package track is the container-independent description of a source that demuxers produce.
package track
