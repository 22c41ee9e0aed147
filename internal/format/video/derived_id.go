package video

import (
	"crypto/sha256"
	"fmt"
	"path"
	"regexp"
	"strings"
)

const maxIDLength = 128

var (
	invalidIDCharacters  = regexp.MustCompile(`[^A-Za-z0-9._-]+`)
	droppedLetterPattern = regexp.MustCompile(`[^[:ascii:]\pP\pS\pZ]`)
)

// DeriveID turns a relative path into a video ID that starts with prefix. If that drops letters or
// digits, a hash of the name keeps "Фильм 1" apart from "Сериал 1". Different names can still have
// one ID, so an upload under a derived ID must be conditional.
func DeriveID(prefix, name string, keepsExtension bool) string {
	if !keepsExtension {
		name = strings.TrimSuffix(name, path.Ext(name))
	}
	convertName := func(name string) string { return strings.Trim(invalidIDCharacters.ReplaceAllString(name, "-"), "-._") }
	id := prefix + convertName(name)
	if id != prefix && len(id) <= maxIDLength && !droppedLetterPattern.MatchString(name) {
		return id
	}
	hash := fmt.Sprintf("%.4x", sha256.Sum256([]byte(name)))
	if id = prefix + convertName(name+" "+hash); len(id) > maxIDLength {
		return id[:maxIDLength-len(hash)-1] + "-" + hash
	}
	return id
}
