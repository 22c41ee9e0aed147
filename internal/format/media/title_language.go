package media

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/language"

	"github.com/sovira/vodstore/internal/format/manifest"
)

var (
	// underscoreLocalePattern matches the ends of "film.pt_br" and "film.pt_br.hi", but also that of "dr_no_fr".
	underscoreLocalePattern = regexp.MustCompile(`(?i)^(|.*[._-])([a-z]{2})_([a-z]{2})(|\.hi)$`)
	// secondaryLocalePattern matches the usual locales whose language is not the main one of their region.
	secondaryLocalePattern = regexp.MustCompile(`^(?:(?:bn|en|gu|kn|ml|mr|pa|ta|te|ur)-in|(?:ca|eu|gl)-es|(?:de|fr|it)-ch|(?:de|fr)-(?:be|lu)|fr-ca|sv-fi|cy-gb|ga-ie|zh-sg|en-(?:hk|my|ph|pk)|es-(?:la|us))$`)
	// phrasePattern matches the ends of "this-is-us" and "talk-to-me": two common words that are also a language and a region.
	phrasePattern = regexp.MustCompile(`(?:^|[_-])(am|an|as|be|is|it|my|no|or|so|to)-([Aa][mst]|[Bb][ey]|[Dd]o|[Ii][nst]|[Mm][ey]|[NnSsTt]o|[Uu]s)$`)
	// dubNamePattern matches a name in which the last word can only be a language.
	dubNamePattern = regexp.MustCompile(`(?i)(?:^|[^a-z])(?:(?:dub|dubbed|lang|language)[_-][a-z]{2}|audio[_-](?:am|an|as|be|my|or|so|to))$`)
	qualityWords   = strings.Fields("hi high lo low mid med medium hd sd")
)

// hyphenateLocale replaces a final "pt_br" by "pt-br", if that language is usual in that region.
func hyphenateLocale(stem string) string {
	match := underscoreLocalePattern.FindStringSubmatch(stem)
	if match == nil {
		return stem
	}
	locale := strings.ToLower(match[2] + "-" + match[3])
	region, err := language.ParseRegion(match[3])
	if err != nil || !region.IsCountry() {
		return stem
	}
	mainLanguage, _ := language.Make("und-" + region.String()).Base()
	if strings.EqualFold(mainLanguage.String(), match[2]) || secondaryLocalePattern.MatchString(locale) {
		return match[1] + locale + match[4]
	}
	return stem
}

// endsWithPhrase reports whether stem ends with two common words that are no usual locale, as "is-is" is.
func endsWithPhrase(stem string) bool {
	match := phrasePattern.FindStringSubmatch(stem)
	return match != nil && !slices.Contains([]string{"no-no", "as-in", "or-in"}, strings.ToLower(match[1]+"-"+match[2])) &&
		!strings.Contains(hyphenateLocale(match[1]+"_"+match[2]), "-")
}

// endsWithWord reports whether the language code at the end of the name of the audio part t is more likely a word.
func (b *titleBuilder) endsWithWord(t *titleTrack) bool {
	name, _, _ := parsePartName(t.part.Path)
	suffix := languageSuffixPattern.FindString(hyphenateLocale(name))
	if !wordSuffixPattern.MatchString(suffix) {
		return false
	}
	prefix, code, isQuality := name[:len(name)-len(suffix)+1], suffix[1:], false
	for _, other := range b.tracks {
		otherName, otherLanguage, _ := parsePartName(other.part.Path)
		otherCode, hasPrefix := strings.CutPrefix(otherName, prefix)
		switch {
		case !hasPrefix || !other.IsAudioOnly || other.isMuxedAudio || otherCode == code:
		case slices.Contains(qualityWords, otherCode):
			isQuality = slices.Contains(qualityWords, code)
		case otherLanguage != "" && len(otherCode) <= len("pt-BR") && !wordSuffixPattern.MatchString("_"+otherCode):
			return false // The parts are named by language.
		}
	}
	followsTag := parseLanguageSuffix(prefix[:len(prefix)-1]) == t.conflictingTag // as in "audio_en_hi"
	return isQuality || followsTag || code != "hi" && !dubNamePattern.MatchString(name)
}

// resolveLanguageConflicts prefers a part's name to its tag, because many encoders tag every track as English. The tag
// overrides only a word. A part that edit does not write keeps its stored language. edit is nil for an upload.
func (b *titleBuilder) resolveLanguageConflicts(edit *TitleEdit) {
	for _, t := range b.tracks {
		nameLanguage := t.Language
		if t.conflictingTag != "" && b.endsWithWord(t) {
			t.Language = t.conflictingTag
		}
		if edit != nil && t.part.Path != edit.WrittenPart && len(t.possibleLanguages) > 0 {
			t.Language = t.findStoredLanguage(edit.Previous)
		}
		if t.conflictingTag == "" {
			continue
		}
		otherLanguage := nameLanguage
		if t.Language == nameLanguage {
			otherLanguage = t.conflictingTag
		}
		b.Warnings = append(b.Warnings, fmt.Sprintf("%q has the language %s in its name and %s in its tag, and is served as %s; to change that, run vodstore tracks set with --language %s",
			t.part.Path, nameLanguage, t.conflictingTag, t.Language, otherLanguage))
	}
}

// findStoredLanguage returns the one of t.possibleLanguages with which stored lists t, or else t.Language.
// Tracks can share a hash or a name, and an edit can change either.
func (t *titleTrack) findStoredLanguage(stored *manifest.Package) string {
	if t.storedTag != nil {
		for _, candidate := range t.possibleLanguages {
			if cmp.Or(candidate, "und") == t.storedTag.GetAttribute("LANGUAGE") {
				return candidate
			}
		}
		return t.Language
	}
	name := `NAME="` + t.Name + `"`
	for _, keys := range [][2]string{{t.hash, name}, {t.hash}, {name}} {
		lines := slices.DeleteFunc(strings.Split(stored.Multivariant, "\n"), func(line string) bool {
			return !strings.Contains(line, keys[0]) || !strings.Contains(line, keys[1])
		})
		for _, candidate := range append([]string{t.Language}, t.possibleLanguages...) {
			if strings.Contains(strings.Join(lines, "\n"), `LANGUAGE="`+cmp.Or(candidate, "und")+`"`) {
				return candidate
			}
		}
	}
	return t.Language
}
