package video

import (
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

const (
	maxQueryLength = 256
	// In a hashed ID, one in lettersPerGuess ASCII letters of a word may be among the dropped ones.
	lettersPerGuess = 3
	// More vowels may be, if half of the text's ASCII letters are in the ID, and at least minMatchedLetters.
	minMatchedLetters = 2
	// noMatch is a number of guesses that exceeds every word's limit.
	noMatch = maxQueryLength + 1
)

// hasHashSuffix reports whether DeriveID may have dropped letters from id: its last part has 8 hexadecimal digits.
func hasHashSuffix(id string) bool {
	suffix := getIDSuffix(id)
	return len(suffix) == 8 && strings.TrimLeft(suffix, "0123456789abcdef") == ""
}

func getIDSuffix(id string) string { return id[strings.LastIndexByte(id, '-')+1:] }

// isDate reports whether suffix is a date from 1900 to 2099, as one in 59,000 hashes is.
func isDate(suffix string) bool {
	if !strings.HasPrefix(suffix, "19") && !strings.HasPrefix(suffix, "20") {
		return false
	}
	_, err := time.Parse("20060102", suffix)
	return err == nil
}

// Query selects the IDs that contain all words of a text, in any order, ignoring case, accents and
// punctuation. It also finds what DeriveID has made of a name: "Cafe Muller" matches "Caf-M-ller-1f0c39ab".
type Query struct {
	text  []rune
	words []queryWord
	// derivedIDs are the text's IDs as a file name with and without an extension.
	derivedIDs []string
	// foldedWords are the results of foldText, in any script.
	foldedWords []string
}

type queryWord struct {
	letters    []queryLetter
	text       string // the letters' bases
	asciiCount int
}

type queryLetter struct {
	base rune // in lower case, without accents
	// guessCount is the cost of presuming that DeriveID has dropped the letter.
	guessCount int
}

// ParseQuery returns the Query for text.
func ParseQuery(text string) (*Query, error) {
	text = strings.TrimSpace(text)
	if length := utf8.RuneCountInString(text); length == 0 || length > maxQueryLength {
		return nil, fmt.Errorf("the search text has %d characters, expected 1 to %d", length, maxQueryLength)
	}
	query := &Query{text: []rune(norm.NFC.String(text))}
	for _, name := range []string{norm.NFC.String(text), norm.NFD.String(text)} {
		query.derivedIDs = append(query.derivedIDs, DeriveID("", name, true), DeriveID("", name, false))
	}
	isSeparator := func(character rune) bool { return !unicode.In(character, unicode.Letter, unicode.Number, unicode.Mark) }
	for field := range strings.FieldsFuncSeq(norm.NFC.String(text), isSeparator) {
		query.words = append(query.words, parseQueryWord(field))
		if folded := foldText(field); folded != "" {
			query.foldedWords = append(query.foldedWords, folded)
		}
	}
	if !slices.ContainsFunc(query.words, func(word queryWord) bool { return word.asciiCount > 0 }) {
		query.words = nil // They would match every hashed ID.
	}
	return query, nil
}

func parseQueryWord(text string) (word queryWord) {
	for _, character := range text {
		base, _ := utf8.DecodeRuneInString(norm.NFD.String(string(character)))
		letter := queryLetter{base: unicode.ToLower(base)}
		if character <= unicode.MaxASCII {
			word.asciiCount++
			if letter.guessCount = 1; unicode.IsDigit(character) {
				letter.guessCount = noMatch
			}
		}
		word.letters, word.text = append(word.letters, letter), word.text+string(letter.base)
	}
	return word
}

// Matches reports whether the query selects id. It is safe for concurrent use.
func (q *Query) Matches(id string) bool {
	return q.matchesDerivedID(id) || q.matchesWords(id) || hasHashSuffix(id) && matchesRestoredName(q.text, id)
}

func (q *Query) matchesDerivedID(id string) bool {
	for _, derived := range q.derivedIDs {
		if id == derived || strings.HasSuffix(id, derived) && hasHashSuffix(derived) {
			return true
		}
	}
	return false
}

func (q *Query) matchesWords(id string) bool {
	folded := strings.Map(foldIDCharacter, id)
	asciiCount, guessCount, exceedsWordLimit := 0, 0, false
	for _, word := range q.words {
		if asciiCount += word.asciiCount; strings.Contains(folded, word.text) {
			continue
		}
		if !hasHashSuffix(id) || isDate(getIDSuffix(id)) {
			return false
		}
		count, limit := word.countGuesses(id, word.skipLetters), word.asciiCount/lettersPerGuess
		if !strings.ContainsAny(getIDSuffix(id), "abcdef") {
			limit = 0 // It is probably a number: only 2% of the hashes have no letter.
		}
		// Most accents are on vowels, and a short word such as "été" may have more of them than its limit.
		if count > limit {
			if count, exceedsWordLimit = word.countGuesses(id, word.skipVowel), true; count >= noMatch {
				return false
			}
		}
		guessCount += count
	}
	return len(q.words) > 0 && (!exceedsWordLimit || asciiCount-guessCount >= max(guessCount, minMatchedLetters))
}

// foldIDCharacter returns character in lower case, or -1 for punctuation.
func foldIDCharacter(character rune) rune {
	if character == '-' || character == '.' || character == '_' {
		return -1
	}
	return unicode.ToLower(character)
}

// skipLetters updates costs for a hyphen that stands for any number of letters.
func (w *queryWord) skipLetters(costs []int) {
	for index, letter := range w.letters {
		costs[index+1] = min(costs[index+1], costs[index]+letter.guessCount)
	}
}

// skipVowel updates costs for a hyphen that stands for at most one vowel.
func (w *queryWord) skipVowel(costs []int) {
	for index, letter := range slices.Backward(w.letters) {
		if strings.ContainsRune("aeiouy", letter.base) {
			costs[index+1] = min(costs[index+1], costs[index]+letter.guessCount)
		}
	}
}

// countGuesses returns the least cost at which id contains the word, if each hyphen and the start
// of id may stand for the dropped letters that applyHyphen allows.
func (w *queryWord) countGuesses(id string, applyHyphen func(costs []int)) int {
	// costs[n] is the least cost of matching the first n letters so that they end at the present character.
	costs, least := slices.Repeat([]int{noMatch}, len(w.letters)+1), noMatch
	costs[0] = 0
	for _, character := range "-" + id {
		if character == '-' {
			applyHyphen(costs)
		} else if folded := foldIDCharacter(character); folded >= 0 {
			for index, letter := range slices.Backward(w.letters) {
				if costs[index+1] = costs[index]; letter.base != folded {
					costs[index+1] = noMatch
				}
			}
		}
		least = min(least, costs[len(w.letters)])
	}
	return least
}
