package faults_test

import (
	"bufio"
	"encoding/json"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type operationKind string

const (
	kindUpload   operationKind = "upload"
	kindDelete   operationKind = "delete"
	kindLookup   operationKind = "lookup"
	kindList     operationKind = "list"
	kindDownload operationKind = "download"
	kindStart    operationKind = "start"
	kindPlaylist operationKind = "playlist"
	kindSegment  operationKind = "segment"
	kindRollback operationKind = "rollback"
	kindPurge    operationKind = "purge"
	kindUndelete operationKind = "undelete"
	// kindFile reads a package's poster by the link from kindLink. The other two hide and publish it.
	kindFile    operationKind = "file"
	kindLink    operationKind = "link"
	kindHide    operationKind = "hide"
	kindPublish operationKind = "publish"
	// kindTitle is the download of a title that the other two edit.
	kindTitle         operationKind = "title"
	kindTrackAddition operationKind = "track-addition"
	kindTrackRemoval  operationKind = "track-removal"
	// kindResumable is one tus request. A kindUpload spans those that may have stored the video.
	kindResumable operationKind = "resumable"
)

// conditionAbsent is the Condition of If-None-Match: *.
const conditionAbsent = "absent"

// operation is one HTTP request and its response. Times are Unix nanoseconds.
type operation struct {
	Kind    operationKind
	ID      string // the prefix for kindList
	Gateway string
	Call    int64
	Return  int64
	Status  int    `json:",omitempty"` // 0 without a response
	Error   string `json:",omitempty"` // a transport error, or the body of an error response
	// HasTransportError means that the response is absent or incomplete.
	HasTransportError bool `json:",omitempty"`
	// IsUnsent means that no connection was established, so the request had no effect.
	IsUnsent bool `json:",omitempty"`
	// IsInterrupted means that the client closed the connection before the end of its request.
	IsInterrupted bool `json:",omitempty"`
	// ReadDelay is how long the client waits between the response's header and its body.
	ReadDelay time.Duration `json:",omitempty"`
	// Deadline is when a viewer stalls without this segment.
	Deadline int64 `json:",omitempty"`
	// SentOffset is the end of the bytes of a tus request. ReportedOffset is its response's Upload-Offset.
	SentOffset     int  `json:",omitempty"`
	ReportedOffset *int `json:",omitempty"`

	Content content `json:",omitzero"` // what an upload sent
	// Version is the one that the response named, or that the stream's URI requested.
	Version string         `json:",omitempty"`
	Records []recordDigest `json:",omitempty"`
	// Condition is the version in If-Match, or conditionAbsent. ReplacedVersion is from the response.
	Condition       string `json:",omitempty"`
	ReplacedVersion string `json:",omitempty"`
	IsProxied       bool   `json:",omitempty"`
	// PathVersion is the version for which the playback path of a start was issued.
	PathVersion string `json:",omitempty"`
	// First and Length are the requested byte range of a download or segment. Length 0 requests all bytes.
	First  int `json:",omitempty"`
	Length int `json:",omitempty"`
	// Index is a segment's position in its playlist, or the number of segments in a playlist.
	Index int `json:",omitempty"`
	// Resource replaces Index for a media file. It is the path after the stream's prefix, or the name of an edited part.
	Resource  string `json:",omitempty"`
	BodyBytes int    `json:",omitempty"`
	BodyHash  uint64 `json:",omitempty"`
	// Parts are the names of the files in a downloaded title.
	Parts []string `json:",omitempty"`
}

// recordDigest is the part of a video's record that the checks use.
type recordDigest struct {
	ID, Version, SHA256 string
	Size                int64
	DistinctHomes       int
	MissingHomes        int `json:",omitempty"`
	ExtraCopies         int `json:",omitempty"`
}

func (o *operation) isSuccess() bool { return o.Error == "" && o.Status/100 == 2 }

func (o *operation) removesVersion(version string) bool {
	return (o.Kind == kindDelete || o.Kind == kindPurge && o.Version == version) && !o.IsUnsent && o.Status/100 != 4
}

// content identifies the bytes of one upload: a window of contentPool, or one of mediaFiles.
type content struct {
	Offset, Size, SegmentBytes int
	File                       string `json:",omitempty"`
	// IsPoster means that the window is the public poster of a package.
	IsPoster bool `json:",omitempty"`
}

const contentPoolBytes = 32 << 20

var contentPool = sync.OnceValue(func() []byte {
	pool := make([]byte, contentPoolBytes+maxVideoBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(pool) // It never fails.
	return pool
})

func (c content) getBytes() []byte {
	if c.File != "" {
		return mediaFiles[c.File].source
	}
	if c.IsPoster {
		return buildPackage(c.getPoolBytes())
	}
	return c.getPoolBytes()
}

func (c content) getPoolBytes() []byte { return contentPool()[c.Offset : c.Offset+c.Size] }

// everyGateway in fault.Excuses marks a fault beyond the limits of the availability guarantees.
const everyGateway = "*"

// fault is one injected fault, from before its injection until its targets have recovered.
type fault struct {
	Kind       string
	Targets    []string
	Start, End int64
	// Excuses lists the gateway URLs whose requests may fail during the fault.
	Excuses []string `json:",omitempty"`
	// CatalogLostAt is a time between the loss of the catalog and its restore, or 0.
	CatalogLostAt int64 `json:",omitempty"`
}

// recorder collects values from concurrent goroutines.
type recorder[T any] struct {
	mutex  sync.Mutex
	values []T
}

func (r *recorder[T]) add(value T) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.values = append(r.values, value)
}

func (r *recorder[T]) list() []T {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.values)
}

var clockOrigin = time.Now()

// getTime returns a monotonic time in Unix nanoseconds.
func getTime() int64 { return clockOrigin.UnixNano() + int64(time.Since(clockOrigin)) }

func formatTime(nanoseconds int64) string {
	return time.Unix(0, nanoseconds).UTC().Format("15:04:05.000")
}

func writeLines[T any](t *testing.T, path string, values []T) {
	file, err := os.Create(path)
	require.NoError(t, err)
	defer file.Close()
	writer := bufio.NewWriter(file)
	encoder := json.NewEncoder(writer)
	for _, value := range values {
		require.NoError(t, encoder.Encode(value))
	}
	require.NoError(t, writer.Flush())
}

func readLines[T any](t *testing.T, path string) (values []T) {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	for decoder := json.NewDecoder(file); decoder.More(); {
		var value T
		require.NoError(t, decoder.Decode(&value))
		values = append(values, value)
	}
	return values
}
