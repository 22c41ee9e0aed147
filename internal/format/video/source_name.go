package video

import (
	"crypto/sha256"
	"fmt"
	"path"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// maxSourceNameBytes is the limit of an S3 key.
const maxSourceNameBytes = 1024

// SelectSourceName returns the Record.SourceName of id: name, with or without its extension, if
// DeriveID has put the hash of that in id and it is valid UTF-8, as RPC messages require. Otherwise it returns "".
func SelectSourceName(id, name string) string {
	for _, candidate := range []string{name, strings.TrimSuffix(name, path.Ext(name))} {
		if len(candidate) <= maxSourceNameBytes && utf8.ValidString(candidate) && strings.HasSuffix(id, fmt.Sprintf("%.4x", sha256.Sum256([]byte(candidate)))) {
			return candidate
		}
	}
	return ""
}

var (
	// baseLetterReplacer has the Latin letters without a Unicode decomposition, and the apostrophes that count as letters.
	baseLetterReplacer = strings.NewReplacer("ł", "l", "ø", "o", "đ", "d", "ð", "d", "ħ", "h", "ŧ", "t", "ß", "ss", "æ", "ae", "œ", "oe", "þ", "th", "ʻ", "", "ʼ", "")
	// digraphReplacer has the letters with a second ASCII spelling, as in "Mueller".
	digraphReplacer = strings.NewReplacer("ä", "ae", "ö", "oe", "ü", "ue", "å", "aa", "ø", "oe", "đ", "dj")
)

// foldText returns text in lower case, without accents, spaces and punctuation.
func foldText(text string) string {
	// From this script on, marks are parts of letters, such as Indic vowels and the voicing of kana.
	const firstDevanagariCharacter = '\u0900'
	return baseLetterReplacer.Replace(norm.NFC.String(strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsNumber(character) {
			return unicode.ToLower(unicode.ToUpper(character)) // "ς" and "σ" share their upper case, as do "ı" and "i".
		} else if character >= firstDevanagariCharacter && unicode.IsMark(character) && !unicode.Is(unicode.Variation_Selector, character) {
			return character
		}
		return -1
	}, norm.NFKD.String(text))))
}

// isNonASCIILatinLetter reports whether character is a letter such as "ə", or a spacing modifier such as "ʾ".
func isNonASCIILatinLetter(character rune) bool {
	const lastSpacingModifier = '\u02ff'
	return character > unicode.MaxASCII && (character <= lastSpacingModifier || unicode.Is(unicode.Latin, character))
}

// MatchesVideo is Matches for a video with Record.SourceName, which may be empty. With a name, it
// guesses letters only if foldText has no ASCII form for one of the name's Latin letters.
func (q *Query) MatchesVideo(id, sourceName string) bool {
	if sourceName == "" {
		return q.Matches(id)
	}
	foldedName := foldText(sourceName)
	texts, lowerName := []string{strings.Map(foldIDCharacter, id), foldedName}, strings.ToLower(norm.NFC.String(sourceName))
	if respelled := digraphReplacer.Replace(lowerName); respelled != lowerName {
		texts = append(texts, foldText(respelled))
	}
	isAbsent := func(word string) bool {
		return !slices.ContainsFunc(texts, func(text string) bool { return strings.Contains(text, word) })
	}
	if len(q.foldedWords) > 0 && !slices.ContainsFunc(q.foldedWords, isAbsent) {
		return true
	} else if strings.ContainsFunc(foldedName, isNonASCIILatinLetter) {
		return q.Matches(id)
	}
	return q.matchesDerivedID(id)
}
