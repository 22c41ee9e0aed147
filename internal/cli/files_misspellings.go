package cli

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// foldedPath is a path in lower case, with only its letters, digits and slashes.
type foldedPath struct {
	original string
	// stem has no extension, and starts with a slash.
	stem, digits string
	runes        []rune
}

func foldPath(filePath string) foldedPath {
	foldText := func(text string) string {
		return strings.Map(func(character rune) rune {
			if character == '/' || unicode.IsLetter(character) || unicode.IsDigit(character) {
				return unicode.ToLower(character)
			}
			return -1
		}, norm.NFKD.String(text))
	}
	stem := path.Clean("/" + foldText(strings.TrimSuffix(filePath, path.Ext(filePath))))
	digits := strings.Join(strings.FieldsFunc(stem, func(character rune) bool { return !unicode.IsDigit(character) }), "")
	return foldedPath{filePath, stem, digits, []rune(foldText(filePath))}
}

// isSimilar allows for another extension, other leading directories or one edit. Paths with different numbers are different files of a series.
func (p foldedPath) isSimilar(other foldedPath) bool {
	return strings.HasSuffix(p.stem, other.stem) || strings.HasSuffix(other.stem, p.stem) || p.digits == other.digits && isWithinOneEdit(p.runes, other.runes)
}

// isWithinOneEdit counts an insertion, a deletion, a substitution or a transposition as an edit.
func isWithinOneEdit(x, y []rune) bool {
	for len(x) > 0 && len(y) > 0 && x[0] == y[0] {
		x, y = x[1:], y[1:]
	}
	for len(x) > 0 && len(y) > 0 && x[len(x)-1] == y[len(y)-1] {
		x, y = x[:len(x)-1], y[:len(y)-1]
	}
	return len(x) <= 1 && len(y) <= 1 || len(x) == 2 && len(y) == 2 && x[0] == y[1] && x[1] == y[0]
}

// checkMisspellings fails if one of the unmatched patterns resembles one of publicPaths, or a directory of it.
func checkMisspellings(patterns, publicPaths []string) error {
	var candidates []foldedPath
	isAdded := map[string]bool{}
	for _, name := range publicPaths {
		for ; name != "." && !isAdded[name]; name = path.Dir(name) {
			candidates, isAdded[name] = append(candidates, foldPath(name)), true
		}
	}
	for _, pattern := range patterns {
		if index := slices.IndexFunc(candidates, foldPath(pattern).isSimilar); index >= 0 {
			return fmt.Errorf("%+q matches no unreferenced file of the current version, and the similar %+q is still public; the files that do match are hidden", pattern, candidates[index].original)
		}
	}
	return nil
}
