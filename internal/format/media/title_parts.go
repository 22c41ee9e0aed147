package media

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"math"
	"path"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media/hlspackage"
	"github.com/sovira/vodstore/internal/format/media/matroska"
	"github.com/sovira/vodstore/internal/format/media/mp4"
	"github.com/sovira/vodstore/internal/format/media/subtitle"
	"github.com/sovira/vodstore/internal/format/media/track"
)

const maxPartCount = 128

var (
	subtitleExtensions = []string{".srt", ".vtt"}
	partExtensions     = append(strings.Fields(".mp4 .m4v .m4a .mov .mkv .mka .webm"), subtitleExtensions...)
	// languageSuffixPattern matches the end of "en", "film.pt-BR", "audio_deu" and "Film.EN".
	languageSuffixPattern = regexp.MustCompile(`(?:(?:^|[._-])([a-z]{2}(?:-[A-Za-z0-9]{2,4}|_[A-Z]{2})?|[a-z]{3})|\.([A-Z]{2,3}))$`)
	// hearingImpairedPattern matches the end of "film.en.hi", where hi is not Hindi. Many other codes of 3 letters are words.
	hearingImpairedPattern = regexp.MustCompile(`\.([a-z]{2}|ara|chi|deu|dut|eng|fra|fre|ger|ita|jpn|kor|nld|pol|por|rus|spa|swe|tur|zho)(?:-[A-Za-z0-9]{2,4})?\.(?i:hi)$`)
	rolesBySuffix          = map[string]manifest.Roles{
		".default": manifest.RoleDefault, ".forced": manifest.RoleForced, ".sdh": manifest.RoleCaption, ".cc": manifest.RoleCaption, ".commentary": manifest.RoleCommentary,
	}
	// wordSuffixPattern matches the ends of "audio_lo" and "let-it-be": common words that are also language codes.
	wordSuffixPattern = regexp.MustCompile(`^[_-](?:am|an|as|be|hi|lo|my|or|sd|so|to|(?:is|it|no)-(?:be|do|in|is|me|so|to|us))$`)
)

// HasPartExtension reports whether name is that of a media or subtitle file that a title can contain.
func HasPartExtension(name string) bool {
	return (&hlspackage.File{Path: name}).HasExtension(partExtensions...)
}

// ValidatePartName returns an error unless a file of this name becomes a part of a title.
func ValidatePartName(name string) error {
	if len(name) > hlspackage.MaxPathBytes || strings.ContainsFunc(name, unicode.IsControl) {
		return fmt.Errorf("the track name %.200q has a control character or more than %d bytes", name, hlspackage.MaxPathBytes)
	}
	if !HasPartExtension(name) || !fs.ValidPath(name) || path.Base(name)[0] == '.' {
		return fmt.Errorf("the track name %.200q is not a file name that ends with one of %s", name, strings.Join(partExtensions, " "))
	}
	return nil
}

// IsMediaPartName reports whether a file of this name is a video or audio part of a title.
func IsMediaPartName(name string) bool {
	return ValidatePartName(name) == nil && !(&hlspackage.File{Path: name}).HasExtension(subtitleExtensions...)
}

// selectParts returns the media and subtitle files, without those in a hidden directory unless all are in one.
// An archive has no parts if it has a playlist or an MPD that this rule does not omit.
func selectParts(files []*hlspackage.File) []*hlspackage.File {
	parts := slices.DeleteFunc(slices.Clone(files), func(file *hlspackage.File) bool { return ValidatePartName(file.Path) != nil })
	isHidden := newHiddenPredicate(parts)
	if len(slices.DeleteFunc(listEntryCandidates(files), isHidden)) > 0 {
		return nil
	}
	return slices.DeleteFunc(parts, isHidden)
}

// listEntryCandidates returns the playlists and MPDs.
func listEntryCandidates(files []*hlspackage.File) []*hlspackage.File {
	return slices.DeleteFunc(slices.Clone(files), func(file *hlspackage.File) bool { return !file.HasExtension(".m3u8", ".m3u", ".mpd") })
}

// newHiddenPredicate returns a function that reports whether a file is in more hidden directories than one of files.
func newHiddenPredicate(files []*hlspackage.File) func(*hlspackage.File) bool {
	countHiddenDirectories := func(file *hlspackage.File) int { return strings.Count(path.Dir("/"+file.Path), "/.") }
	minCount := math.MaxInt
	for _, file := range files {
		minCount = min(minCount, countHiddenDirectories(file))
	}
	return func(file *hlspackage.File) bool { return countHiddenDirectories(file) > minCount }
}

// titleTrack is one rendition of a title.
type titleTrack struct {
	manifest.Rendition
	part *hlspackage.File
	// isMuxedAudio is true for the audio of a part that also has video.
	isMuxedAudio bool
	// partVideo is that video.
	partVideo *manifest.Rendition
	// maxRank keeps audio ahead of the later audio of its part, whatever their roles.
	maxRank int
	// assigned has the label, language and role that the settings give to this track or to its omitted copies.
	assigned [3]string
	// conflictingTag is the container's language if the part's name ends with another one.
	conflictingTag string
	// possibleLanguages are those that any release derives from the part's name and tag. A setting of the language clears both fields.
	possibleLanguages []string
	// leadingRoles are those that only parseLeadingRoles gives to the track.
	leadingRoles manifest.Roles
	// storedTag is the EXT-X-MEDIA tag of subtitles in the version that is edited, or nil.
	storedTag *hls.Reference
	// isNotDefault is set by a setting, and orders audio last.
	isNotDefault bool
	// servedCopy is set for omitted audio.
	servedCopy *titleTrack
	// files are the init segment, if there is one, and then the segments.
	files []*hlspackage.File
	// silence, unless nil, follows files up to the end of the title. Its name has its own hash.
	silence *hlspackage.File
	// remuxed is nil for subtitles.
	remuxed *trackRuns
	// hash identifies the content of files.
	hash string
}

// parsePart reads the tracks of a media file. It precedes every addPart, which needs the times of all parts.
func (b *titleBuilder) parsePart(source io.ReaderAt, file *hlspackage.File) error {
	if file.HasExtension(subtitleExtensions...) {
		return nil
	}
	section, header := io.NewSectionReader(source, file.Offset, file.Size), make([]byte, min(file.Size, 8))
	if err := track.ReadFull(section, header, 0); err != nil {
		return err
	}
	demux := mp4.Demux
	if matroska.HasSignature(header) {
		demux = matroska.Demux
	} else if !mp4.HasSignature(header) {
		return track.NewUnsupportedError(track.RemuxCommand, "the file is not MP4, MOV, Matroska or WebM")
	}
	parsed, err := parseMovie(section, file.Size, demux, b.legacyParts[file])
	if err != nil {
		return err
	}
	// Parts that start at 0 differ in decode lead and audio priming, so they need a common origin to stay synchronized.
	if parsed.startSeconds < maxDecodeLeadSeconds {
		parsed.startSeconds = min(parsed.startSeconds, -maxDecodeLeadSeconds)
	}
	b.moviesByPart[file] = parsed
	return b.reserveSamples(parsed.movie.CountReservedSamples())
}

func (b *titleBuilder) reserveSamples(count int) error {
	if b.sampleCount += count; b.sampleCount > 2*track.MaxSampleCount {
		return fmt.Errorf("%w: the parts have more than %d samples", ErrTooLarge, 2*track.MaxSampleCount)
	}
	return nil
}

// addPart adds the tracks of one file.
func (b *titleBuilder) addPart(source io.ReaderAt, file *hlspackage.File) error {
	parsed := b.moviesByPart[file]
	if parsed == nil {
		return b.addSubtitleFile(io.NewSectionReader(source, file.Offset, file.Size), file)
	}
	unpaddedCount := countSamples(parsed.served)
	movie, err := parsed.planRemux(manifest.FormatTitle, b.findPartOrigin(file))
	err = cmp.Or(err, b.reserveSamples(max(countSamples(parsed.served)-unpaddedCount, 0)))
	if err == nil && movie.inspectSamples != nil {
		err = movie.inspectSamples(context.Background(), &movie.template)
	}
	if err != nil {
		return err
	}
	if err := track.ReserveObjectMemory(source, int(slices.Max(movie.objectSizes))); err != nil { // for hashFiles and segmentReader
		return err
	}
	b.extentsByPart[file] = movie.visitExtents
	b.hasDependentSegments = b.hasDependentSegments || movie.template.HasDependentSegments
	for _, warning := range movie.template.Warnings {
		b.Warnings = append(b.Warnings, fmt.Sprintf("%q: %s", file.Path, warning))
	}
	for index, rendition := range movie.template.Renditions {
		t := &titleTrack{Rendition: rendition, part: file, files: movie.remuxer.listTrackFiles(index, &rendition), remuxed: &movie.remuxer.tracks[index]}
		if t.isMuxedAudio = rendition.IsAudioOnly && !movie.template.Renditions[0].IsAudioOnly; rendition.IsAudioOnly && len(movie.template.Renditions) == 1 {
			name, language, roles := parsePartName(file.Path)
			if language != "" && t.Language != "" && !strings.HasPrefix(t.Language, language[:2]) {
				t.conflictingTag = t.Language
			}
			_, legacyLanguage, _ := parseLegacyPartName(file.Path)
			t.possibleLanguages = []string{language, legacyLanguage, t.Language}
			t.Name, t.Language, t.Roles = cmp.Or(movie.remuxer.tracks[0].Name, name), cmp.Or(language, t.Language), t.Roles|roles
		}
		t.partVideo, t.maxRank = &movie.template.Renditions[0], math.MaxInt
		for _, later := range movie.template.Renditions[index+1:] {
			t.maxRank = min(t.maxRank, later.Roles.GetRank())
		}
		b.tracks = append(b.tracks, t)
	}
	return b.addTextTracks(file, movie.textTracks...)
}

func (b *titleBuilder) addSubtitleFile(source io.ReaderAt, file *hlspackage.File) error {
	if file.Size > subtitle.MaxBytes {
		return fmt.Errorf("%w: the subtitles have %d bytes, expected at most %d", ErrTooLarge, file.Size, subtitle.MaxBytes)
	}
	data := make([]byte, file.Size)
	if err := track.ReadFull(source, data, 0); err != nil {
		return err
	}
	convertFile := subtitle.ConvertFile
	if b.legacyParts[file] {
		convertFile = subtitle.ConvertLegacyFile
	}
	content, err := convertFile(data)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	name, language, roles := parsePartName(file.Path)
	_, legacyLanguage, legacyRoles := parseLegacyPartName(file.Path)
	if b.legacyParts[file] {
		language, roles = legacyLanguage, legacyRoles
	}
	if err := b.addTextTracks(file, textTrack{manifest.Rendition{IsText: true, Name: name, Language: language, Roles: roles}, b.delayCues(file, content)}); err != nil {
		return err
	}
	t, leadingRoles := b.tracks[len(b.tracks)-1], parseLeadingRoles(file.Path)&^roles
	t.possibleLanguages, t.leadingRoles, t.Roles = []string{legacyLanguage}, leadingRoles, roles|leadingRoles
	return nil
}

func (b *titleBuilder) addTextTracks(part *hlspackage.File, tracks ...textTrack) error {
	for _, t := range tracks {
		if b.subtitleBytes += len(t.content); b.subtitleBytes > maxTotalSubtitleBytes {
			return fmt.Errorf("%w: the subtitles have more than %d bytes in all", ErrTooLarge, maxTotalSubtitleBytes)
		}
		b.tracks = append(b.tracks, &titleTrack{Rendition: t.Rendition, part: part, files: []*hlspackage.File{hlspackage.NewWholeFile("0.vtt", t.content)}})
	}
	return nil
}

// parsePartName returns the file name without its extension, and the language and roles with which that ends, as in film.en.forced.srt.
func parsePartName(filePath string) (name, language string, roles manifest.Roles) {
	name, stem, roles := cutRoleSuffixes(filePath)
	if endsWithPhrase(stem) {
		return name, "", roles
	}
	stem = hyphenateLocale(stem)
	if match := hearingImpairedPattern.FindStringSubmatch(stem); match != nil && len(track.NormalizeLanguage(match[1])) == 2 && !wordSuffixPattern.MatchString("_"+match[1]) &&
		slices.Contains(subtitleExtensions, strings.ToLower(path.Ext(filePath))) {
		stem, roles = strings.TrimSuffix(stem, path.Ext(stem)), roles|manifest.RoleCaption
	}
	return name, parseLanguageSuffix(stem), roles
}

// parseLeadingRoles returns the roles that directly precede the language in a subtitle file's name, as in film.forced.en.srt.
func parseLeadingRoles(filePath string) manifest.Roles {
	_, stem, _ := cutRoleSuffixes(filePath)
	suffix := hyphenateLocale(path.Ext(stem))
	if parseLanguageSuffix(suffix) == "" || languageSuffixPattern.FindString(suffix) != suffix {
		return 0
	}
	_, _, roles := cutRoleSuffixes(stem)
	return roles & (manifest.RoleForced | manifest.RoleCaption) // The other suffixes can be the last word of a title.
}

// parseLegacyPartName is parsePartName by the rules of v0.6.0.
func parseLegacyPartName(filePath string) (name, language string, roles manifest.Roles) {
	name, stem, roles := cutRoleSuffixes(filePath)
	return name, parseLanguageSuffix(stem), roles
}

// cutRoleSuffixes returns the file name without its extension, and as stem also without the suffixes of roles.
func cutRoleSuffixes(filePath string) (name, stem string, roles manifest.Roles) {
	name = strings.TrimSuffix(path.Base(filePath), path.Ext(filePath))
	stem = name
	for suffix := path.Ext(stem); rolesBySuffix[strings.ToLower(suffix)] != 0; suffix = path.Ext(stem) {
		stem, roles = strings.TrimSuffix(stem, suffix), roles|rolesBySuffix[strings.ToLower(suffix)]
	}
	return name, stem, roles
}

func parseLanguageSuffix(stem string) (language string) {
	if match := languageSuffixPattern.FindStringSubmatch(stem); match != nil {
		language = track.NormalizeLanguage(match[1] + match[2])
	}
	if len(language) == 3 { // Words such as "sub" and "aac" are codes of rare languages too.
		return ""
	}
	return language
}
