package video

import (
	"crypto/sha256"
	"encoding/hex"
	"strings"
	"unicode"
)

const (
	// maxAccentRunLength is the most consecutive letters that may have lost their accents.
	maxAccentRunLength = 3
	// maxRestorationSteps bounds the work for one ID, and maxWholeNameSteps that for one no longer than the text.
	maxRestorationSteps, maxWholeNameSteps = 256, 4096
)

// accentedLetters maps an ASCII letter to its accented forms in European languages.
var accentedLetters = map[rune]string{
	'a': "áàâäãåăąā", 'c': "çčć", 'd': "ďđ", 'e': "éèêëěęēė", 'g': "ğģ", 'i': "íìîïīįı", 'k': "ķ", 'l': "łľĺļ", 'n': "ñńňņ",
	'o': "óòôöõøőō", 'r': "řŕ", 's': "šśşș", 't': "ťţț", 'u': "úùûüůűūų", 'y': "ýÿ", 'z': "žźż",
}

// nameRestorer searches for accents with which a text is part of the name that an ID was derived from.
// The ID's hash confirms a candidate, so this needs no limit on the share of dropped letters.
type nameRestorer struct {
	// stem is the ID without its hash, between two hyphens.
	stem           string
	hash           []byte
	remainingSteps int
	// separator is what the hyphens before the text stand for.
	separator    string
	hasAlignment bool
}

// matchesRestoredName takes an ID with a hash suffix. Outside text, the name must have dropped
// only spaces, or else only slashes before text and spaces after it.
func matchesRestoredName(text []rune, id string) bool {
	suffix := getIDSuffix(id)
	restorer := nameRestorer{stem: "-" + strings.TrimSuffix(id, suffix), remainingSteps: maxRestorationSteps}
	if len(restorer.stem) <= len(text)+2 {
		restorer.remainingSteps = maxWholeNameSteps
	}
	restorer.hash, _ = hex.DecodeString(suffix)
	for _, restorer.separator = range []string{" ", "/"} {
		for start, character := range restorer.stem {
			if character == '-' && restorer.alignText(text, start, start, 0, nil) {
				return true
			}
		}
		if restorer.remainingSteps = maxRestorationSteps; !restorer.hasAlignment {
			break
		}
	}
	return false
}

// alignText matches text with the stem from offset on. choices has the possible characters for each earlier
// position of the text, which began at start. runLength counts the letters just dropped, and is -1 after a kept one.
func (r *nameRestorer) alignText(text []rune, start, offset, runLength int, choices []string) bool {
	isAtHyphen := r.stem[offset] == '-'
	if r.remainingSteps--; r.remainingSteps < 0 {
		return false
	} else if len(text) == 0 {
		return isAtHyphen && offset > start && r.tryAlignment(start, offset, choices)
	}
	letter, next := unicode.ToLower(text[0]), offset
	if isAtHyphen && runLength >= 0 {
		next++
	}
	if next < len(r.stem) && letter != '-' && unicode.ToLower(rune(r.stem[next])) == letter &&
		r.alignText(text[1:], start, next+1, -1, append(choices, r.stem[next:next+1])) {
		return true
	} else if !isAtHyphen {
		return false
	} else if letter > unicode.MaxASCII || !unicode.In(letter, unicode.Letter, unicode.Digit) {
		return r.alignText(text[1:], start, offset, 0, append(choices, string(text[0])))
	}
	forms := accentedLetters[letter]
	if letter != text[0] || runLength == 0 { // It is in upper case, or starts a word.
		forms = accentedLettersOfBothCases[letter]
	}
	return forms != "" && runLength < maxAccentRunLength && r.alignText(text[1:], start, offset, max(runLength, 0)+1, append(choices, forms))
}

var accentedLettersOfBothCases = func() map[rune]string {
	formsByLetter := map[rune]string{}
	for letter, forms := range accentedLetters {
		formsByLetter[letter] = strings.ToUpper(forms) + forms
	}
	return formsByLetter
}()

// tryAlignment adds the rest of the stem to choices. The name may begin at any hyphen, because a prefix is not hashed.
func (r *nameRestorer) tryAlignment(start, end int, choices []string) bool {
	r.hasAlignment = true
	spaced := strings.ReplaceAll(r.stem[:start+1], "-", r.separator) + strings.ReplaceAll(r.stem[start+1:], "-", " ")
	spaced = strings.ReplaceAll(spaced, "   ", " - ")
	choices = append(choices, strings.Split(spaced[end:len(spaced)-1], "")...)
	name := make([]byte, 0, maxQueryLength)
	for index := range start + 1 {
		if r.stem[index] == '-' && r.tryNames(append(name, spaced[index+1:start+1]...), choices) {
			return true
		}
	}
	return false
}

// tryNames reports whether name, followed by one character of each of choices, can have the hash.
func (r *nameRestorer) tryNames(name []byte, choices []string) bool {
	if len(choices) == 0 {
		r.remainingSteps--
		sum := sha256.Sum256(name)
		return string(sum[:len(r.hash)]) == string(r.hash)
	}
	for _, character := range choices[0] {
		if r.remainingSteps > 0 && r.tryNames(append(name, string(character)...), choices[1:]) {
			return true
		}
	}
	return false
}
