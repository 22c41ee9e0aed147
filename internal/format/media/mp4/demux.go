package mp4

import (
	"bytes"
	"math"
	"slices"
	"strings"

	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// HasSignature reports whether header, the first bytes of a file, starts an MP4 or QuickTime file.
func HasSignature(header []byte) bool {
	return len(header) >= 8 && slices.Contains([]string{"ftyp", "styp", "moov", "moof", "mdat", "free", "skip", "wide", "pnot"}, string(header[4:8]))
}

type parser struct {
	*track.Reader
	movie          track.Movie
	movieTimescale uint32
	tracks         map[uint32]*trackState
	boxCount       int
	chapterTrackID uint32
	// joinOffset is the start of the second moov box of concatenated recordings, or 0.
	joinOffset int64
	// dataEnd is the offset after the data of the samples that are listed so far.
	dataEnd int64
}

// trackState is what the parser needs besides the track itself.
type trackState struct {
	*track.Track
	sampleTable, editList box
	sizes                 sizeTable
	defaults              sampleDefaults
	// endTime is the decode time after the last sample, on the media timeline.
	endTime int64
	jumps   []timeJump
}

// Demux lists the tracks and samples of a progressive or fragmented file.
func Demux(reader *track.Reader) (*track.Movie, error) {
	p := &parser{Reader: reader, tracks: map[uint32]*trackState{}}
	moov, end := p.countSamples()
	if !moov.exists() {
		p.Fail(track.NewInvalidError("the file has no moov box, so it is truncated or its recording did not finish"))
		return nil, track.ReplaceAdvice(p.Err(), "upload the complete file, because ffmpeg cannot recover one without its moov box")
	}
	if !p.ReserveSampleMemory(int64(p.movie.CountReservedSamples())) {
		return nil, p.movie.AdaptCommand(p.Err())
	}
	p.movie.AllocateSamples()
	for _, t := range p.movie.Tracks {
		if state := p.tracks[uint32(t.Number)]; state.sizes.count > 0 {
			p.readSampleTable(state)
		}
		for _, sample := range t.Samples {
			p.dataEnd = max(p.dataEnd, sample.Offset+int64(sample.Size))
		}
	}
	extends := p.findBox(moov, "mvex")
	for current := range p.listChildren(box{offset: moov.end, end: end}) {
		if current.boxType == "moof" {
			p.readFragment(current)
		} else if current.boxType == "mdat" && extends.exists() && !p.IsLegacy {
			p.checkMediaDataSize(current)
		}
	}
	if !p.IsLegacy {
		p.alignJumps()
	}
	for _, t := range p.movie.Tracks {
		if state := p.tracks[uint32(t.Number)]; len(t.Samples) > 0 && state.editList.exists() {
			p.applyEditList(state)
		}
	}
	return &p.movie, p.movie.AdaptCommand(p.Err())
}

// countSamples is the first pass. It reads the tracks and returns the end of the last top-level box.
func (p *parser) countSamples() (moov box, offset int64) {
	hasFragments := false
	var laterMovie box
	var laterFileOffset int64
	for offset < p.Size() && p.Err() == nil {
		// Cameras append data that is not a box to progressive files.
		allowsTrailer := moov.exists() && !hasFragments
		if allowsTrailer && p.Size()-offset < 8 {
			break
		}
		current := p.readHeader(offset, p.Size())
		if current.end > p.Size() || current.end < current.offset {
			if !allowsTrailer || current.boxType == "mdat" || current.boxType == "moof" {
				p.Fail(track.NewInvalidError("the file is truncated or damaged: the %q box at offset %d has size %d, but %d bytes remain", current.boxType, offset, current.end-offset, p.Size()-offset))
			}
			break
		}
		if hasFragments && !p.IsLegacy {
			p.checkFragmentHeader(current)
		}
		switch {
		case current.boxType == "moov" && !moov.exists():
			extends := p.findBox(current, "mvex")
			moov, hasFragments = current, extends.exists() && !p.IsLegacy
			p.readMovie(moov)
		case current.boxType == "ftyp" && moov.exists():
			laterFileOffset = offset
		case current.boxType == "moov":
			p.reportUnservedMovie(laterMovie, laterFileOffset)
			laterMovie = current
		case current.boxType == "moof" && moov.exists():
			if laterMovie.exists() && !p.IsLegacy {
				p.checkJoinedMovie(laterMovie)
			}
			hasFragments, laterMovie = true, box{}
			p.countFragment(current)
		}
		offset = current.end
	}
	p.reportUnservedMovie(laterMovie, laterFileOffset)
	return moov, offset
}

func (p *parser) readMovie(moov box) {
	if compressed := p.findBox(moov, "cmov"); compressed.exists() {
		p.Fail(track.NewUnsupportedError(track.RemuxCommand, "the QuickTime movie header is compressed"))
	}
	header := p.requireBox(moov, "mvhd")
	p.movieTimescale, _ = readTimescale(&header)
	for child := range p.listChildren(moov) {
		if child.boxType == "trak" {
			p.readTrack(child)
		}
	}
	if chapters := p.tracks[p.chapterTrackID]; chapters != nil && chapters.Kind == track.Subtitle {
		chapters.UnservedReason = "it holds chapter titles"
	}
	p.warnAboutUserData(p.findBox(moov, "udta"))
	for child := range p.listChildren(p.findBox(moov, "mvex")) {
		if child.boxType != "trex" {
			continue
		}
		child.readFullHeader()
		if state := p.tracks[child.readUint32()]; state != nil {
			child.advance(4) // default_sample_description_index
			state.defaults = sampleDefaults{duration: child.readUint32(), size: child.readUint32(), flags: child.readUint32()}
		}
	}
}

// warnAboutUserData names the content of a udta box. Cameras fill it with data that is not boxes.
func (p *parser) warnAboutUserData(userData box) {
	findChild := func(parent box, boxType string) box { return p.findBox(p.trimTrailer(parent), boxType) }
	if chapters := findChild(userData, "chpl"); chapters.exists() {
		p.movie.WarnAboutUnservedContent("chapters")
	}
	metadata := findChild(userData, "meta")
	metadata.offset += 4 // version and flags
	if cover := findChild(findChild(metadata, "ilst"), "covr"); cover.exists() {
		p.movie.WarnAboutUnservedContent("cover art images")
	}
}

// readTimescale reads the fields that mvhd and mdhd share, up to the duration.
func readTimescale(header *box) (timescale uint32, fieldBytes int) {
	fieldBytes, _ = header.readFullHeader()
	header.advance(2 * int64(fieldBytes)) // creation and modification times
	return header.readUint32(), fieldBytes
}

// quickTimeLanguages is indexed by QuickTime's own language codes.
var quickTimeLanguages = strings.Fields("en fr de it nl sv es da pt no he ja ar fi el is mt tr hr zh-Hant ur hi th ko lt pl hu et lv se fo fa ru zh-Hans")

// decodeLanguage converts the language field of an mdhd box.
func decodeLanguage(code uint64) string {
	const firstISOLanguage, unspecifiedLanguage = 0x400, 0x7fff
	switch {
	case code < uint64(len(quickTimeLanguages)):
		return quickTimeLanguages[code]
	case code < firstISOLanguage || code == unspecifiedLanguage:
		return ""
	}
	return string([]byte{0x60 + byte(code>>10&31), 0x60 + byte(code>>5&31), 0x60 + byte(code&31)})
}

var handlerKinds = map[string]track.Kind{
	"vide": track.Video, "soun": track.Audio, "sbtl": track.Subtitle, "subt": track.Subtitle, "text": track.Subtitle, "clcp": track.Subtitle,
}

func (p *parser) readTrack(trak box) {
	t := &track.Track{Kind: track.Data}
	header := p.requireBox(trak, "tkhd")
	fieldBytes, flags := header.readFullHeader()
	header.advance(2 * int64(fieldBytes))
	trackID := header.readUint32()
	header.advance(4 + int64(fieldBytes) + 16) // reserved, duration, reserved, layer, alternate_group, volume
	t.Number, t.IsDisabled = int(trackID), flags&1 == 0
	t.Geometry = bytes.Clone(p.Peek(header.advance(geometryBytes), geometryBytes))
	if p.tracks[trackID] != nil {
		p.Fail(track.NewInvalidError("two tracks have the ID %d", trackID))
	}

	mediaHeader := p.requireBox(trak, "mdia", "mdhd")
	t.Timescale, fieldBytes = readTimescale(&mediaHeader)
	mediaHeader.advance(int64(fieldBytes))
	t.Language = decodeLanguage(mediaHeader.readUint(2))

	handler := p.requireBox(trak, "mdia", "hdlr")
	handler.advance(8)
	if kind, found := handlerKinds[string(p.Peek(handler.advance(4), 4))]; found {
		t.Kind = kind
	}
	if name := p.findBox(trak, "udta", "name"); name.exists() {
		t.Name = string(bytes.TrimRight(p.CopyConfig(name.offset, name.end), "\x00"))
	}

	for kind := range p.listChildren(p.trimTrailer(p.findBox(trak, "udta"))) {
		if kind.boxType == "kind" {
			_, name, _ := strings.Cut(string(p.CopyConfig(kind.offset, kind.end)), manifest.RoleScheme+"\x00")
			t.Roles |= manifest.ParseRole(strings.TrimRight(name, "\x00"))
		}
	}

	if chapters := p.findBox(p.trimTrailer(p.findBox(trak, "tref")), "chap"); chapters.exists() {
		if chapters.end-chapters.offset >= 4 {
			p.chapterTrackID = chapters.readUint32()
		}
		p.movie.WarnAboutUnservedContent("chapters")
	}

	sampleTable := p.findBox(trak, "mdia", "minf", "stbl")
	p.readSampleDescription(t, p.findBox(sampleTable, "stsd"))
	displaySize := p.PeekUint(header.offset-8, 8)
	t.HasDisplaySize = int(displaySize>>48)*t.Height != int(displaySize>>16&0xffff)*t.Width
	if references := p.findBox(trak, "mdia", "minf", "dinf", "dref"); references.exists() {
		references.advance(8)
		for reference := range p.listChildren(references) {
			if _, flags := reference.readFullHeader(); flags&1 == 0 && reference.offset < reference.end {
				t.UnservedReason = track.ExternalReason
			}
		}
	}
	p.Fail(p.movie.AddTrack(t))
	state := &trackState{Track: t, sampleTable: sampleTable, editList: p.findBox(trak, "edts", "elst")}
	p.tracks[trackID] = state
	if t.IsServed() && p.Err() == nil {
		if t.Timescale == 0 {
			p.Fail(track.NewInvalidError("%s has timescale 0", t))
		}
		state.sizes = p.openSizeTable(t, sampleTable)
		p.Fail(p.movie.ReserveSamples(t, state.sizes.count))
	} else if sizes := p.findBox(sampleTable, "stsz"); t.Kind == track.Video && sizes.exists() {
		sizes.advance(8)
		t.IsStillImage = sizes.readUint32() == 1
	}
}

// applyEditList moves the track by its leading empty edits and its first media_time. Players
// ignore or misapply an elst box in fragmented MP4, so no other effect is kept.
func (p *parser) applyEditList(state *trackState) {
	list := state.editList
	fieldBytes, _ := list.readFullHeader()
	var delay, playedSeconds float64
	var mediaTime int64
	editCount := 0
	for range min(list.readEntryCount(8*int64(2*fieldBytes+4)), 1024) {
		seconds := float64(list.readUint(fieldBytes)) / float64(max(p.movieTimescale, 1))
		time := int64(list.readUint(fieldBytes))
		if fieldBytes == 4 {
			time = int64(int32(time))
		}
		list.advance(4) // media_rate
		if time >= 0 {
			if editCount++; editCount == 1 {
				mediaTime, playedSeconds = min(time, maxDecodeTime), seconds
			}
		} else if editCount == 0 {
			delay += seconds
		}
	}
	firstPresentationTime := state.StartTime + int64(state.Samples[0].CompositionOffset)
	leadIn := state.ToSeconds(mediaTime - firstPresentationTime)
	leadOut := state.ToSeconds(state.endTime-state.StartTime) - max(leadIn, 0) - playedSeconds
	state.StartTime += int64(math.Round(min(delay*float64(state.Timescale), maxDecodeTime))) - mediaTime

	// Encoders trim up to about 0.15 s of audio priming and padding from every file.
	const trimToleranceSeconds = 0.25
	switch {
	case state.Kind == track.Subtitle:
	case editCount > 1:
		p.movie.AddWarning("%s has %d edits, but all of its samples are played in order; apply the edits with: %s", state.Track, editCount, track.TranscodeCommand)
	case leadIn > trimToleranceSeconds || (state.Kind == track.Video && leadIn > 0.001):
		p.movie.AddWarning("the edit list of %s trims a lead-in of %.3f s, which will be played; remove it with: %s", state.Track, leadIn, track.TranscodeCommand)
	case playedSeconds > 0 && leadOut > trimToleranceSeconds:
		p.movie.AddWarning("the edit list of %s trims the last %.3f s, which will be played; remove them with: %s", state.Track, leadOut, track.TranscodeCommand)
	}
}
