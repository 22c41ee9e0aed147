package ingest

import (
	"cmp"
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/video"
)

// Request holds the parameters of an upload, whichever protocol carries its bytes.
type Request struct {
	ID string
	// SourceName is ignored unless video.SelectSourceName accepts it.
	SourceName string
	// EntryPath, unless empty, names the playlist or MPD of a package that is served.
	EntryPath string
	// SegmentBytes is 0 for a real video.
	SegmentBytes int
	Precondition video.Precondition
	Digest       ExpectedDigest
	// PublicPatterns are the patterns of video.PublicFiles.
	PublicPatterns []string
	// KeepsPublicPatterns takes them from the version that the upload replaces.
	KeepsPublicPatterns bool
	// BeforeCommit, unless nil, runs once the copies are durable and the source is checked. Its error aborts the upload.
	BeforeCommit func(context.Context, video.Version, *manifest.Manifest) error
	// Period, unless nil, has the bounds that replace the video's.
	Period *video.Period
	// Prepared, unless nil, is the result of Prepare for ID.
	Prepared *Prepared
	// MayUseReserve lets an upload that records a removal succeed on full disks and in a full shard.
	MayUseReserve bool
	// ResolveTimeout, unless 0, replaces resolveTimeout for the commit.
	ResolveTimeout time.Duration
}

// ParsePeriod sets r.Period, unless both bounds are "".
func (r *Request) ParsePeriod(from, until string) *api.Problem {
	period, err := video.ParsePeriod(from, until)
	if err != nil {
		return api.NewProblem(http.StatusBadRequest, "%s", err)
	} else if from != "" || until != "" {
		r.Period = &period
	}
	return nil
}

// Result is a committed upload.
type Result struct {
	video.Record
	Manifest *manifest.Manifest
	// Replaced is nil if the video did not exist.
	Replaced *video.Record
}

// ParsePrecondition returns the precondition in the headers of a write, or a problem.
func ParsePrecondition(header http.Header) (video.Precondition, *api.Problem) {
	ifMatch, matchErr := parseCondition(header, "If-Match")
	ifNoneMatch, noneMatchErr := parseCondition(header, "If-None-Match")
	if err := cmp.Or(matchErr, noneMatchErr); err != nil {
		return video.Precondition{}, api.NewProblem(http.StatusBadRequest, "%s", err)
	}
	ifNotDeleted := header.Get(api.IfNotDeletedHeader)
	if ifNotDeleted != "" && ifNotDeleted != "true" {
		return video.Precondition{}, api.NewProblem(http.StatusBadRequest, "%s is %.40q, expected true", api.IfNotDeletedHeader, ifNotDeleted)
	}
	return video.Precondition{IfMatch: ifMatch, IfNoneMatch: ifNoneMatch, IfNotDeleted: ifNotDeleted != "", IfPublicRevision: header.Get(api.IfPublicRevisionHeader)}, nil
}

func parseCondition(header http.Header, name string) (string, error) {
	if len(header[name]) == 0 {
		return "", nil
	}
	value := strings.Join(header[name], ", ")
	return value, video.ValidateCondition(name, value)
}
