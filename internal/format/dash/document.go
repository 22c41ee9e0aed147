// Package dash lists the files that an uploaded MPD references, and renders an MPD for the
// fragmented MP4 segments of an HLS presentation (ISO/IEC 23009-1).
package dash

import "encoding/xml"

// document has the elements of an MPD that locate segments or describe their codecs.
type document struct {
	XMLName       xml.Name `xml:"MPD"`
	Namespace     string   `xml:"xmlns,attr"`
	Profiles      string   `xml:"profiles,attr"`
	Type          string   `xml:"type,attr"`
	Duration      string   `xml:"mediaPresentationDuration,attr"`
	MinBufferTime string   `xml:"minBufferTime,attr"`
	Locations     []string `xml:"Location"`
	BaseURLs      []string `xml:"BaseURL"`
	Periods       []period `xml:"Period"`
}

type period struct {
	Start    string `xml:"start,attr,omitempty"`
	Duration string `xml:"duration,attr,omitempty"`
	level
	AdaptationSets []*adaptationSet `xml:"AdaptationSet"`
}

type adaptationSet struct {
	ContentType string `xml:"contentType,attr,omitempty"`
	Language    string `xml:"lang,attr,omitempty"`
	// LabelAttribute is not in the standard, but packagers write it and players read it.
	LabelAttribute string `xml:"label,attr,omitempty"`
	level
	Representations []level `xml:"Representation"`
}

// level has what a Representation may inherit from its AdaptationSet and Period, in the schema's order.
type level struct {
	ID               string       `xml:"id,attr,omitempty"`
	Link             string       `xml:"href,attr,omitempty"`
	MIMEType         string       `xml:"mimeType,attr,omitempty"`
	Codecs           string       `xml:"codecs,attr,omitempty"`
	Bandwidth        uint32       `xml:"bandwidth,attr,omitempty"`
	Width            uint16       `xml:"width,attr,omitempty"`
	Height           uint16       `xml:"height,attr,omitempty"`
	MaxPlayoutRate   string       `xml:"maxPlayoutRate,attr,omitempty"`
	CodingDependency string       `xml:"codingDependency,attr,omitempty"`
	Channels         []descriptor `xml:"AudioChannelConfiguration"`
	Protection       *descriptor  `xml:"ContentProtection"`
	Essential        []descriptor `xml:"EssentialProperty"`
	Supplemental     []descriptor `xml:"SupplementalProperty"`
	Label            string       `xml:"Label,omitempty"`
	Accessibility    []descriptor `xml:"Accessibility"`
	Roles            []descriptor `xml:"Role"`
	BaseURLs         []string     `xml:"BaseURL"`
	Base             *addressing  `xml:"SegmentBase"`
	List             *addressing  `xml:"SegmentList"`
	Template         *addressing  `xml:"SegmentTemplate"`
}

type descriptor struct {
	Scheme string `xml:"schemeIdUri,attr"`
	Value  string `xml:"value,attr"`
}

// addressing is a SegmentBase, SegmentList or SegmentTemplate.
type addressing struct {
	Link           string          `xml:"href,attr,omitempty"`
	Timescale      uint32          `xml:"timescale,attr,omitempty"`
	TimeOffset     uint64          `xml:"presentationTimeOffset,attr,omitempty"`
	Duration       uint64          `xml:"duration,attr,omitempty"`
	StartNumber    *uint32         `xml:"startNumber,attr"`
	EndNumber      *uint32         `xml:"endNumber,attr"`
	InitTemplate   string          `xml:"initialization,attr,omitempty"`
	MediaTemplate  string          `xml:"media,attr,omitempty"`
	IndexRange     string          `xml:"indexRange,attr,omitempty"`
	Initialization *initialization `xml:"Initialization"`
	Index          *initialization `xml:"RepresentationIndex"`
	Timeline       []timelineEntry `xml:"SegmentTimeline>S"`
	URLs           []segmentURL    `xml:"SegmentURL"`
}

type initialization struct {
	URL   string `xml:"sourceURL,attr,omitempty"`
	Range string `xml:"range,attr,omitempty"`
}

type segmentURL struct {
	URL   string `xml:"media,attr,omitempty"`
	Range string `xml:"mediaRange,attr,omitempty"`
}

type timelineEntry struct {
	Time        *uint64 `xml:"t,attr"`
	Duration    uint64  `xml:"d,attr"`
	RepeatCount int32   `xml:"r,attr,omitempty"`
}
