package dash

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"html"
	"strings"
)

// PrefixURLs returns the pieces of an MPD whose relative URLs resolve below prefix, which ends with a slash.
// It extends or inserts the top-level BaseURL element, and changes no other byte.
func PrefixURLs(mpd []byte, prefix string) ([][]byte, error) {
	decoder, isInRoot := xml.NewDecoder(bytes.NewReader(mpd)), false
	for {
		start := decoder.InputOffset()
		token, err := decoder.Token()
		element, isElement := token.(xml.StartElement)
		if isElement && isInRoot && element.Name.Local == "ProgramInformation" { // Only this may precede BaseURL.
			isElement, err = false, decoder.Skip()
		}
		var base string
		end := start
		if isElement && element.Name.Local == "BaseURL" {
			err = decoder.DecodeElement(&base, &element)
			end = decoder.InputOffset()
		}
		if err != nil {
			return nil, fmt.Errorf("find the first element of the MPD: %w", err)
		} else if isElement && isInRoot {
			return [][]byte{mpd[:start], fmt.Appendf(nil, "<BaseURL>%s</BaseURL>", html.EscapeString(prefix+strings.TrimSpace(base))), mpd[end:]}, nil
		}
		isInRoot = isInRoot || isElement
	}
}
