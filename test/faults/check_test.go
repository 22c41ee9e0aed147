package faults_test

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/internal/format/video"
)

// promise names what a violation breaks.
type promise string

const (
	promiseBytes        promise = "wrong bytes"
	promiseRecord       promise = "wrong record"
	promiseLinearizable promise = "lost or stale write"
	promiseReadable     promise = "unreadable video"
	promiseWritable     promise = "refused write"
	promiseOffset       promise = "wrong upload offset"
	promiseTakedown     promise = "served after a delete"
	promiseSmooth       promise = "stalled streams"
	promiseAdmitted     promise = "start refused without overload"

	// A violation with knownIssuePrefix is in KNOWN_ISSUES.md. It is logged, and fails no test.
	knownIssuePrefix = "known issue "
)

// checker checks a history. It uses nothing but the history and the times of the faults.
type checker struct {
	history    []operation
	faults     []fault // ordered by Start
	byID       map[string][]*operation
	absences   map[string][]*operation // the lookups that got 404, by ID
	uploads    map[string]*operation   // by version
	violations map[promise][]string
	// isSaturated means that the workload overloads the disks, so uploads may be refused.
	isSaturated bool
}

func checkHistory(history []operation, faults []fault, isSaturated bool) map[promise][]string {
	faults = slices.SortedFunc(slices.Values(faults), func(a, b fault) int { return cmp.Compare(a.Start, b.Start) })
	c := &checker{history: history, faults: faults, isSaturated: isSaturated, byID: map[string][]*operation{}, absences: map[string][]*operation{}, uploads: map[string]*operation{}, violations: map[promise][]string{}}
	for index := range history {
		if next := &history[index]; next.Kind == kindUpload && !next.IsInterrupted || slices.Contains([]operationKind{kindDelete, kindRollback, kindPurge, kindHide, kindPublish, kindUndelete}, next.Kind) {
			c.byID[next.ID] = append(c.byID[next.ID], next)
		} else if next.Kind == kindLookup && next.Status == http.StatusNotFound {
			c.absences[next.ID] = append(c.absences[next.ID], next)
		}
	}
	c.checkRecords()
	for index := range history {
		c.checkBytes(&history[index])
	}
	for index := range history {
		c.checkAvailability(&history[index])
		c.checkTakedown(&history[index])
	}
	c.checkLinearizability()
	c.checkOffsets()
	c.checkTitles()
	if ratio, watchTime := c.computeStallRatio(); ratio >= maxStallRatio {
		c.violations[promiseSmooth] = []string{fmt.Sprintf("stall ratio %.4f in %s of playback, expected less than %v", ratio, watchTime, maxStallRatio)}
	}
	return c.violations
}

func (c *checker) report(broken promise, subject *operation, format string, arguments ...any) {
	c.violations[broken] = append(c.violations[broken], fmt.Sprintf("%s to %s: %s of %s %.8s on %s: %s",
		formatTime(subject.Call), formatTime(subject.Return), subject.Kind, subject.ID, subject.Version, subject.Gateway, fmt.Sprintf(format, arguments...)))
}

// checkRecords maps each version to the upload whose bytes its records describe.
func (c *checker) checkRecords() {
	type fingerprint struct {
		id, sha256 string
		size       int64
	}
	sent := map[fingerprint]*operation{}
	for id, writes := range c.byID {
		for _, write := range writes {
			if write.Kind == kindUpload && !write.IsUnsent {
				body := write.Content.getBytes()
				sent[fingerprint{id, fmt.Sprintf("%x", sha256.Sum256(body)), int64(len(body))}] = write
			}
		}
	}
	for index := range c.history {
		next := &c.history[index]
		for position, record := range next.Records {
			upload, known := sent[fingerprint{record.ID, record.SHA256, record.Size}], c.uploads[record.Version]
			switch {
			case upload == nil || known != nil && known != upload || next.Kind == kindUpload && upload != next:
				c.report(promiseRecord, next, "%+v does not describe the uploaded bytes", record)
				continue
			case record.DistinctHomes != video.TotalFragments && !c.awaitsUnreadNodes(next, record):
				c.report(promiseRecord, next, "%+v has fewer than 12 distinct servers", record)
			case !strings.HasPrefix(record.ID, next.ID) || next.Kind != kindList && record.ID != next.ID:
				c.report(promiseRecord, next, "%+v was not requested", record)
			case position > 0 && next.Records[position-1].ID >= record.ID:
				c.report(promiseRecord, next, "%+v is out of order", record)
			}
			c.uploads[record.Version] = upload
		}
	}
}

// matchesContent reports whether the response is what the request selects from sent. An
// interrupted response must be a prefix of that.
func matchesContent(read *operation, sent content) bool {
	switch {
	case read.Kind == kindPlaylist:
		return !read.isSuccess() || read.Index == (sent.Size+sent.SegmentBytes-1)/sent.SegmentBytes
	case read.Resource != "":
		file := mediaFiles[sent.File]
		return file != nil && (matchesBody(read, file.resources[read.Resource]) || file.oldResources != nil && matchesBody(read, file.oldResources[read.Resource]))
	case read.Kind == kindSegment:
		return matchesBody(read, selectRange(sent.getBytes(), read.Index*sent.SegmentBytes, sent.SegmentBytes))
	}
	return matchesBody(read, sent.getBytes())
}

func selectRange(data []byte, first, length int) []byte {
	return data[min(first, len(data)):min(first+length, len(data))]
}

func matchesBody(read *operation, expected []byte) bool {
	if read.Length > 0 {
		expected = selectRange(expected, read.First, read.Length)
	}
	if !read.isSuccess() {
		expected = expected[:min(len(expected), read.BodyBytes)]
	}
	return read.BodyBytes == len(expected) && read.BodyHash == xxh3.Hash(expected)
}

func (c *checker) checkBytes(read *operation) {
	if read.Status/100 != 2 || !slices.Contains([]operationKind{kindDownload, kindPlaylist, kindSegment}, read.Kind) {
		return
	}
	if upload := c.uploads[read.Version]; upload != nil {
		if upload.ID != read.ID || !matchesContent(read, upload.Content) {
			c.report(promiseBytes, read, "index %d, range %d+%d: the %d received bytes differ from %+v", read.Index, read.First, read.Length, read.BodyBytes, upload.Content)
		}
		return
	}
	// No record of the version was seen, so it must be an import, or an upload whose outcome is unknown.
	index := slices.IndexFunc(c.byID[read.ID], func(write *operation) bool {
		return write.Kind == kindUpload && (!write.isSuccess() || write.Gateway == importGateway) && !write.IsUnsent && matchesContent(read, write.Content)
	})
	if index < 0 {
		c.report(promiseBytes, read, "index %d: the %d received bytes match no upload", read.Index, read.BodyBytes)
	} else if read.BodyBytes >= minIdentifyingBytes {
		c.uploads[read.Version] = c.byID[read.ID][index]
	}
}

// minIdentifyingBytes random bytes match only one upload.
const minIdentifyingBytes = 8

func (c *checker) checkAvailability(request *operation) {
	isNotFound := request.Status == http.StatusNotFound || request.IsProxied && request.Version != "" && request.Status == http.StatusForbidden
	switch {
	case request.IsInterrupted && request.Status/100 == 2:
		c.report(promiseRecord, request, "status %d for an incomplete body", request.Status)
		return
	case request.isSuccess() || request.IsInterrupted:
		return
	case isNotFound && slices.Contains([]operationKind{kindLookup, kindStart, kindDownload, kindRollback, kindTrackRemoval}, request.Kind),
		request.isHiddenFileRefusal(), request.isUndeleteRefusal(),
		request.Condition != "" && request.Status == http.StatusPreconditionFailed, request.Kind == kindPurge && request.Status == http.StatusConflict:
		return // The linearizability check decides.
	case request.Kind == kindStart && request.Status == http.StatusServiceUnavailable && strings.Contains(request.Error, "no capacity for another stream"):
		c.checkRefusedStart(request)
		return
	case (request.Kind == kindUpload || request.Kind == kindResumable) && request.Status == http.StatusServiceUnavailable &&
		strings.Contains(request.Error, "write backlog") && c.hasWriteBacklog(request):
		return
	case request.Version != "" && (isNotFound || request.Status/100 == 2) && c.mayBeDeleted(request, request.Version):
		return
	case c.isResetByRevocation(request):
		return
	case (request.Status/100 != 4 || request.isTruncatedFileRefusal()) && c.isExcused(request) && !c.isUnexplainedTimeout(request):
		return
	}
	broken := promiseReadable
	if slices.Contains([]operationKind{kindUpload, kindDelete, kindResumable, kindTrackAddition, kindTrackRemoval, kindHide, kindPublish, kindUndelete}, request.Kind) {
		broken = promiseWritable
	}
	c.report(broken, request, "status %d, %s; faults: %s", request.Status, request.Error, c.describeFaults(request))
}

// accessCheckInterval is the age of a request at which a gateway first repeats its access check.
const accessCheckInterval = time.Second

// isTruncatedFileRefusal reports a 404 without the body that names its cause. The linearizability check requires a hidden file.
func (o *operation) isTruncatedFileRefusal() bool {
	return o.Kind == kindFile && o.Status == http.StatusNotFound && o.HasTransportError
}

// mayBeResetByAccessCheck reports whether a repeated access check may have reset the HTTP/2 stream of a 2xx response.
// The reset discards the response's header too, if that is still queued behind other streams.
func (o *operation) mayBeResetByAccessCheck() bool {
	return (o.Status == 0 || o.Status/100 == 2) && o.HasTransportError &&
		strings.Contains(o.Error, "INTERNAL_ERROR; received from peer") && time.Duration(o.Return-o.Call) >= accessCheckInterval
}

// hasConcurrentWrite reports whether a write of one of kinds may have taken effect during read.
func (c *checker) hasConcurrentWrite(read *operation, kinds ...operationKind) bool {
	return slices.ContainsFunc(c.byID[read.ID], func(write *operation) bool {
		return slices.Contains(kinds, write.Kind) && !write.IsUnsent && write.Status/100 != 4 && write.Call < read.Return && getLatestEffect(write) > read.Call
	})
}

// isResetByRevocation reports whether a takedown explains the reset of read. After takedownTimeout, no 2xx response may start.
func (c *checker) isResetByRevocation(read *operation) bool {
	if !read.mayBeResetByAccessCheck() {
		return false
	}
	if read.Kind == kindFile {
		return c.hasConcurrentWrite(read, kindHide, kindDelete)
	}
	return (read.Kind == kindSegment || read.Kind == kindPlaylist) && c.mayBeDeleted(read, read.Version) && !c.isAfterTakedownTimeout(read)
}

func (c *checker) describeFaults(request *operation) string {
	var active []string
	for _, injected := range c.faults {
		if injected.overlaps(request) {
			active = append(active, fmt.Sprint(injected.Kind, injected.Targets))
		}
	}
	return strings.Join(active, ", ")
}

const (
	// minRefusalWait is how long an upload waits before it may be refused (docs/operations.md).
	minRefusalWait = 25 * time.Second
	minBacklog     = 10 * time.Second
)

// hasWriteBacklog reports whether the history confirms the reason of a refusal: it followed
// minRefusalWait, and a concurrent PUT that no fault excuses succeeded only after minBacklog.
func (c *checker) hasWriteBacklog(refusal *operation) bool {
	if !c.isSaturated || time.Duration(refusal.Return-refusal.Call) < minRefusalWait {
		return false
	}
	for _, upload := range c.uploads {
		if len(upload.Records) > 0 && upload.Call < refusal.Return && refusal.Call < upload.Return &&
			time.Duration(upload.Return-upload.Call) >= minBacklog && !c.isExcused(upload) {
			return true
		}
	}
	return false
}

// mayBeDeleted reports whether a delete may have ended version before read returned.
func (c *checker) mayBeDeleted(read *operation, version string) bool {
	upload := c.uploads[version]
	return slices.ContainsFunc(c.byID[read.ID], func(write *operation) bool {
		return write.removesVersion(version) && write.Call < read.Return && (upload == nil || getLatestEffect(write) > upload.Call) && !c.isUndeleted(write, read, version)
	})
}

func (f *fault) overlaps(request *operation) bool {
	return f.Start <= request.Return && request.Call <= f.End
}

func (f *fault) excuses(request *operation) bool {
	return f.overlaps(request) && (slices.Contains(f.Excuses, everyGateway) || slices.Contains(f.Excuses, request.Gateway))
}

func (c *checker) isExcused(request *operation) bool {
	return slices.ContainsFunc(c.faults, func(injected fault) bool { return injected.excuses(request) })
}

// maxUnimpairedWait is the longest documented wait: an upload's minRefusalWait plus a backlog of 8 s.
const maxUnimpairedWait = minRefusalWait + 8*time.Second

// isUnexplainedTimeout reports whether a request timed out with more than maxUnimpairedWait outside
// the faults that excuse it. Nearly every request of that length overlaps one of them.
func (c *checker) isUnexplainedTimeout(request *operation) bool {
	if time.Duration(request.Return-request.Call) < requestTimeout {
		return false
	}
	unimpairedTime, position := int64(0), request.Call
	for _, injected := range c.faults {
		if injected.excuses(request) {
			unimpairedTime, position = unimpairedTime+max(0, injected.Start-position), max(position, injected.End)
		}
	}
	return time.Duration(unimpairedTime+max(0, request.Return-position)) > maxUnimpairedWait
}

// checkOffsets requires that a resumable upload keeps the bytes that it has reported, and reports
// none that were not sent. The requests of one upload are sequential.
func (c *checker) checkOffsets() {
	reported, sent := map[string]int{}, map[string]int{}
	for index := range c.history {
		next := &c.history[index]
		if next.Kind != kindResumable {
			continue
		}
		if sent[next.ID] = max(sent[next.ID], next.SentOffset); next.ReportedOffset == nil {
			continue
		}
		lowest := max(reported[next.ID], next.SentOffset)
		if reported[next.ID] = *next.ReportedOffset; reported[next.ID] < lowest || reported[next.ID] > sent[next.ID] {
			c.report(promiseOffset, next, "Upload-Offset is %d, expected %d to %d", reported[next.ID], lowest, sent[next.ID])
		}
	}
}

// maxStallRatio is the limit of P4.
const maxStallRatio = 0.01

// computeStallRatio covers the real-time viewers, except for requests that a fault excuses.
func (c *checker) computeStallRatio() (ratio float64, watchTime time.Duration) {
	var stallTime time.Duration
	for index := range c.history {
		if next := &c.history[index]; next.Deadline != 0 && !c.isExcused(next) {
			watchTime, stallTime = watchTime+segmentDuration, stallTime+time.Duration(max(0, next.Return-next.Deadline))
		}
	}
	return float64(stallTime) / float64(max(watchTime, 1)), watchTime
}
