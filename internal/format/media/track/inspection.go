package track

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
)

// hevcTierFlag is in the first byte of a Sequence.Profile.
const hevcTierFlag = 0x20

// InspectPictures fills t.Signals from every sample, because captions, HDR or another SPS may begin anywhere.
func (t *Track) InspectPictures(ctx context.Context, source *Reader) error {
	syntax, found := t.GetSyntax()
	if !found || t.Signals.IsComplete {
		return nil
	}
	configured := syntax.parseConfig(t.Config)
	if len(configured[RoleSPS]) > 0 {
		t.Signals.sequences.add(syntax, configured[RoleSPS][0])
	}
	t.Signals.parameterChanges.readConfig(configured)
	reader := t.OpenSamples(source)
	for _, sample := range t.Samples {
		for role, nalUnit := range t.ListLeadingUnits(reader, sample) {
			t.Signals.ReadUnit(syntax, role, nalUnit)
			t.Signals.HasOpenGOP = t.Signals.HasOpenGOP || sample.IsSync && role.IsSlice() && role != RoleKeyframeSlice
		}
		t.Signals.FinishPicture(sample.IsSync)
		if err := cmp.Or(reader.Err(), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

func (v *VideoSignals) readSPS(syntax Syntax, nalUnit []byte) {
	v.videoRange = cmp.Or(v.videoRange, videoRanges[v.sequences.add(syntax, nalUnit).transfer])
}

// sequenceSummary describes the sequence parameter sets of a stream.
type sequenceSummary struct {
	syntax   Syntax
	lastUnit []byte
	// maximum has the highest profile, tier and level, and the largest size.
	first, last, maximum Sequence
}

// add returns the content of nalUnit.
func (s *sequenceSummary) add(syntax Syntax, nalUnit []byte) Sequence {
	if bytes.Equal(nalUnit, s.lastUnit) {
		return s.last
	}
	s.syntax, s.lastUnit, s.last = syntax, append(s.lastUnit[:0], nalUnit...), syntax.ParseSPS(nalUnit)
	switch {
	case s.last.Width <= 0 || !syntax.isKnownProfile(s.last.Profile): // It is damaged.
	case s.first.Profile == nil:
		s.first, s.maximum = s.last, s.last
	default:
		s.maximum.Profile = syntax.mergeProfiles(s.maximum.Profile, s.last.Profile)
		if s.last.Width*s.last.Height > s.maximum.Width*s.maximum.Height {
			s.maximum.Width, s.maximum.Height = s.last.Width, s.last.Height
		}
	}
	return s.last
}

// isKnownProfile reports whether the standards define the profile and the level of a Sequence.Profile.
func (s Syntax) isKnownProfile(profile []byte) bool {
	const maxH264Level, maxHEVCProfile, hevcLevelStep = 62, 11, 3
	if s == HEVC {
		return profile != nil && profile[0]&^hevcTierFlag <= maxHEVCProfile && profile[11]%hevcLevelStep == 0
	}
	return profile != nil && slices.Contains([]byte{44, 66, 77, 88, 100, 110, 122, 244}, profile[0]) && profile[2] <= maxH264Level
}

// mergeProfiles returns the higher of two values of Sequence.Profile, with the higher tier and level.
func (s Syntax) mergeProfiles(x, y []byte) []byte {
	var tierFlag byte
	if s == HEVC {
		tierFlag = hevcTierFlag
	}
	if y[0]&^tierFlag > x[0]&^tierFlag {
		x, y = y, x
	}
	merged, levelIndex := bytes.Clone(x), len(x)-1
	merged[0], merged[levelIndex] = x[0]|y[0]&tierFlag, max(x[levelIndex], y[levelIndex])
	return merged
}

// CoverAllSequences returns a copy of t whose codec string and size suffice for every SPS in t.Signals,
// as a playlist must declare them. t itself describes the first.
func (t *Track) CoverAllSequences() *Track {
	covering, sequences := *t, &t.Signals.sequences
	if sequences.maximum.Width*sequences.maximum.Height > sequences.first.Width*sequences.first.Height {
		covering.SetSize(sequences.maximum)
	}
	if family := t.getCodecFamily(); !bytes.Equal(sequences.maximum.Profile, sequences.first.Profile) && !strings.HasPrefix(family, "dv") {
		covering.CodecString = sequences.syntax.FormatCodec(family, sequences.maximum.Profile)
	}
	return &covering
}

// FormatCodec returns the codec string of a Sequence.Profile.
func (s Syntax) FormatCodec(entryType string, profile []byte) string {
	if s == HEVC {
		return formatHEVCCodec(entryType, profile)
	}
	return fmt.Sprintf("%s.%x", entryType, profile)
}
