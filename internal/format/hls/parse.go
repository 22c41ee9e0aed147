package hls

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

// Playlist is what ingest needs to know about an uploaded playlist.
type Playlist struct {
	IsMultivariant bool
	IsIFramesOnly  bool
	IsEncrypted    bool
	// HasInternalKey means that a key's URI names a file of the package.
	HasInternalKey   bool
	HasDiscontinuity bool
	HasEndList       bool
	// LacksCodecs is true if some variant has no CODECS attribute.
	LacksCodecs bool
	// EmptySegmentError is the first result of CheckPathSegments. Only an upload is refused for it.
	EmptySegmentError error
	// References are in playlist order.
	References []Reference
	// Renditions has the EXT-X-MEDIA tags, also those without a URI, for their attributes only.
	Renditions []Reference
}

// Reference is one URI of a playlist.
type Reference struct {
	// Path is decoded and relative to the root of the package.
	Path string
	Kind Kind
	// IsVariant is true for the URI of an EXT-X-STREAM-INF tag.
	IsVariant bool
	// IsGap is true for a segment with EXT-X-GAP.
	IsGap bool
	// IsOptional means that players of a complete playlist do not load the URI, so its file need not exist: it is
	// a gap, an init segment of only gaps, or in an unknown tag or one for live streams.
	IsOptional bool
	// Offset and Length are the byte range. Length is 0 for the whole file.
	Offset, Length int64
	Seconds        float64
	// tag is the line that describes a playlist.
	tag string
}

// GetAttribute returns an attribute of the tag that references a playlist, or "".
func (r *Reference) GetAttribute(name string) string {
	value, _ := getAttribute(r.tag, name)
	return value
}

// externalURIPattern matches a URI with a scheme or an absolute path. Only a key may have one.
var externalURIPattern = regexp.MustCompile(`^(/|[A-Za-z][A-Za-z0-9+.-]*:)`)

// ResolveURI returns the package path that uri names in the playlist at playlistPath. It fails
// unless uri is relative and stays inside the package.
func ResolveURI(playlistPath, uri string) (string, error) {
	parsed, err := url.Parse(uri)
	// Browsers read a backslash as a slash, and a quote would end a URI attribute.
	if err != nil || parsed.Scheme != "" || parsed.Host != "" || parsed.Path == "" || parsed.Path[0] == '/' || strings.ContainsAny(uri, `\"`) {
		return "", fmt.Errorf("URI %.200q is not a relative path", uri)
	}
	resolved := path.Join(path.Dir(playlistPath), parsed.Path)
	if resolved == ".." || strings.HasPrefix(resolved, "../") {
		return "", fmt.Errorf("URI %.200q leaves the directory", uri)
	}
	return resolved, nil
}

// CheckPathSegments refuses an empty path segment, which ResolveURI removes but players keep.
func CheckPathSegments(uri string) error {
	if uriPath, _, _ := strings.Cut(uri, "?"); strings.Contains(uriPath, "//") {
		return fmt.Errorf("URI %.200q has an empty path segment, expected single slashes", uri)
	}
	return nil
}

// EscapePath returns the URI of a package path.
func EscapePath(filePath string) string {
	return strings.ReplaceAll((&url.URL{Path: filePath}).EscapedPath(), ":", "%3A")
}

// ParsePlaylist parses the playlist at playlistPath, which may have up to maxReferences URIs.
func ParsePlaylist(playlistPath, text string, maxReferences int) (*Playlist, error) {
	if strings.HasPrefix(text, "\ufeff") {
		return nil, errors.New("it starts with a byte order mark, which RFC 8216 forbids; save it as UTF-8 without one")
	}
	if !strings.HasPrefix(text, "#EXTM3U") || !utf8.ValidString(text) {
		return nil, errors.New("it is not UTF-8 text that starts with #EXTM3U")
	}
	parser := playlistParser{path: playlistPath}
	lineNumber := 0
	for line := range strings.Lines(text) {
		lineNumber++
		if err := parser.parseLine(strings.TrimSpace(line)); err != nil {
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		}
		if max(len(parser.References), len(parser.Renditions)) > maxReferences {
			return nil, fmt.Errorf("line %d: %w", lineNumber, ErrTooManyReferences)
		}
	}
	if parser.pending != nil {
		return nil, errors.New("its last tag has no URI, so it is truncated")
	}
	markOptionalInitSegments(parser.References)
	return &parser.Playlist, nil
}

// markOptionalInitSegments sets IsOptional for each init segment that applies to gaps only.
func markOptionalInitSegments(references []Reference) {
	hasGap, hasMedia := false, false
	for index, reference := range slices.Backward(references) {
		switch reference.Kind {
		case KindSegment:
			hasGap, hasMedia = hasGap || reference.IsGap, hasMedia || !reference.IsGap
		case KindInit:
			references[index].IsOptional, hasGap, hasMedia = hasGap && !hasMedia, false, false
		}
	}
}

// ErrTooManyReferences is returned by ParsePlaylist past maxReferences.
var ErrTooManyReferences = errors.New("too many URIs")

type playlistParser struct {
	Playlist
	path        string
	pending     *Reference // from the tags that precede a URI line
	byteRange   string
	isGap       bool
	previousEnd int64
}

func (p *playlistParser) parseLine(line string) error {
	tag, value, _ := strings.Cut(line, ":")
	switch {
	case line == "":
	case strings.ContainsRune(line, '\r'):
		return errors.New("it contains a carriage return without a line feed")
	case line[0] != '#':
		if p.pending == nil {
			return fmt.Errorf("URI %.200q has no EXTINF or EXT-X-STREAM-INF tag", line)
		}
		reference, byteRange := *p.pending, p.byteRange
		reference.IsGap = p.isGap && reference.Kind == KindSegment
		reference.IsOptional = reference.IsGap
		p.pending, p.byteRange, p.isGap = nil, "", false
		return p.addReference(reference, line, byteRange)
	case tag == "#EXTINF":
		number, _, _ := strings.Cut(value, ",")
		seconds, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
		if isInRange := seconds >= 0 && seconds < 1e6; err != nil || !isInRange {
			return fmt.Errorf("EXTINF duration %.40q is not a number of seconds", number)
		}
		p.pending = &Reference{Kind: KindSegment, Seconds: seconds}
	case tag == "#EXT-X-STREAM-INF":
		_, hasCodecs := getAttribute(line, "CODECS")
		p.IsMultivariant, p.LacksCodecs, p.pending = true, p.LacksCodecs || !hasCodecs, &Reference{Kind: KindPlaylist, IsVariant: true, tag: line}
	case tag == "#EXT-X-MEDIA":
		p.Renditions = append(p.Renditions, Reference{tag: line})
	case tag == "#EXT-X-BYTERANGE":
		p.byteRange = value
	case tag == "#EXT-X-GAP":
		p.isGap = true
	case tag == "#EXT-X-DISCONTINUITY":
		p.HasDiscontinuity = true
	case tag == "#EXT-X-ENDLIST":
		p.HasEndList = true
	case tag == "#EXT-X-I-FRAMES-ONLY":
		p.IsIFramesOnly = true
	case tag == "#EXT-X-DEFINE" || tag == "#EXT-X-CONTENT-STEERING":
		return fmt.Errorf("%s is not supported, because its URIs cannot be checked", tag[1:])
	}
	return p.parseURIAttribute(tag, line)
}

func (p *playlistParser) parseURIAttribute(tag, line string) error {
	uri, hasURI := getAttribute(line, "URI")
	if !hasURI {
		return nil
	}
	reference := Reference{Kind: KindOther}
	switch tag {
	case "#EXT-X-MEDIA", "#EXT-X-I-FRAME-STREAM-INF", "#EXT-X-IMAGE-STREAM-INF":
		reference.Kind, reference.tag = KindPlaylist, line
	case "#EXT-X-MAP":
		reference.Kind = KindInit
	case "#EXT-X-KEY", "#EXT-X-SESSION-KEY":
		// Only the player resolves the URI of a key server. A file URI would name the viewer's own files.
		if p.IsEncrypted = true; externalURIPattern.MatchString(uri) && !strings.HasPrefix(strings.ToLower(uri), "file:") {
			return nil
		}
		p.HasInternalKey = true
	case "#EXT-X-SESSION-DATA":
	case "#EXT-X-PART":
		gap, _ := getAttribute(line, "GAP")
		reference.IsOptional = gap == "YES"
	default:
		reference.IsOptional = true
	}
	byteRange, _ := getAttribute(line, "BYTERANGE")
	return p.addReference(reference, uri, byteRange)
}

func (p *playlistParser) addReference(reference Reference, uri, byteRange string) (err error) {
	if reference.Path, err = ResolveURI(p.path, uri); err != nil {
		return err
	}
	p.EmptySegmentError = cmp.Or(p.EmptySegmentError, CheckPathSegments(uri))
	if byteRange != "" {
		lengthText, offsetText, hasOffset := strings.Cut(byteRange, "@")
		length, err := strconv.ParseUint(lengthText, 10, 48)
		var offset uint64
		if hasOffset && err == nil {
			offset, err = strconv.ParseUint(offsetText, 10, 48)
		} else if reference.Kind == KindSegment {
			offset = uint64(p.previousEnd)
		}
		if err != nil || length == 0 {
			return fmt.Errorf("byte range %.40q is not LENGTH[@OFFSET]", byteRange)
		}
		reference.Offset, reference.Length = int64(offset), int64(length)
	}
	if reference.Kind == KindSegment {
		p.previousEnd = reference.Offset + reference.Length
	}
	p.References = append(p.References, reference)
	return nil
}
