package track

import "golang.org/x/text/language"

const maxLanguageTagBytes = 35

// NormalizeLanguage converts an ISO 639-2 code to the shortest tag, as RFC 5646 requires. It
// returns "" for an undetermined or invalid language.
func NormalizeLanguage(code string) string {
	tag, err := language.Parse(code)
	if err != nil || tag == language.Und || len(code) > maxLanguageTagBytes {
		return ""
	}
	return tag.String()
}
