package dash

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"html"
	"slices"
	"strings"
)

// SplitMPD is an MPD that is cut wherever a stream's URL prefix belongs.
type SplitMPD [][]byte

// followsBaseURL lists the children of a Representation that the schema orders after BaseURL.
var followsBaseURL = []string{"ExtendedBandwidth", "SubRepresentation", "SegmentBase", "SegmentList", "SegmentTemplate"}

// AddPrefix returns the pieces of an MPD whose relative URLs resolve below prefix, which ends with a slash.
func (s SplitMPD) AddPrefix(prefix string) [][]byte {
	pieces, escaped := [][]byte{s[0]}, []byte(html.EscapeString(prefix))
	for _, piece := range s[1:] {
		pieces = append(pieces, escaped, piece)
	}
	return pieces
}

// Split cuts the outermost BaseURL element of each Representation, and inserts one where there is none. It changes
// no other content. It never adds a BaseURL above another, because ffmpeg would ignore the outer one.
func Split(mpd []byte) (SplitMPD, error) {
	s := splitter{mpd: mpd, decoder: xml.NewDecoder(bytes.NewReader(mpd)), parentName: "MPD", result: SplitMPD{nil}}
	if bytes.Contains(mpd, []byte("BaseURL")) {
		s.parentName = "Representation"
	}
	for {
		token, err := s.decoder.Token()
		if err != nil {
			return nil, fmt.Errorf("find the root element of the MPD: %w", err)
		}
		if root, isElement := token.(xml.StartElement); isElement {
			err = s.visitChildren(root.Name.Local)
			s.copyUntil(int64(len(mpd)), "")
			return s.result, err
		}
	}
}

type splitter struct {
	mpd     []byte
	decoder *xml.Decoder
	// parentName is the element that gets a missing BaseURL.
	parentName  string
	copiedBytes int64
	result      SplitMPD
}

// visitChildren consumes the rest of the element whose start tag has just been read.
func (s *splitter) visitChildren(name string) error {
	for {
		offset := s.decoder.InputOffset()
		token, err := s.decoder.Token()
		switch token := token.(type) {
		case xml.EndElement:
			if name == s.parentName && offset == s.decoder.InputOffset() { // The start tag ends with "/>".
				s.copyUntil(offset-2, ">")
				s.copiedBytes = offset
				s.insertBaseURL(offset, "")
				s.copyUntil(offset, "</"+name+">")
			} else if name == s.parentName {
				s.insertBaseURL(offset, "")
			}
			return nil
		case xml.StartElement:
			child := token.Name.Local
			if child == "BaseURL" {
				var base string
				if err := s.decoder.DecodeElement(&base, &token); err != nil {
					return err
				}
				s.insertBaseURL(offset, strings.TrimSpace(base))
				s.copiedBytes = s.decoder.InputOffset()
				return s.decoder.Skip()
			}
			switch {
			case name == s.parentName && (name == "MPD" && child != "ProgramInformation" || slices.Contains(followsBaseURL, child)):
				s.insertBaseURL(offset, "")
				return errors.Join(s.decoder.Skip(), s.decoder.Skip()) // The child, and then the rest of its parent.
			case child == childLevels[name]:
				err = s.visitChildren(child)
			default:
				err = s.decoder.Skip()
			}
		}
		if err != nil {
			return err
		}
	}
}

var childLevels = map[string]string{"MPD": "Period", "Period": "AdaptationSet", "AdaptationSet": "Representation"}

func (s *splitter) copyUntil(offset int64, suffix string) {
	last := &s.result[len(s.result)-1]
	*last, s.copiedBytes = append(append(*last, s.mpd[s.copiedBytes:offset]...), suffix...), offset
}

func (s *splitter) insertBaseURL(offset int64, base string) {
	s.copyUntil(offset, "<BaseURL>")
	s.result = append(s.result, []byte(html.EscapeString(base)+"</BaseURL>"))
}
