package faults_test

import (
	"bytes"
	"encoding/base64"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"github.com/sovira/vodstore/api"
)

// resumableUpload is a tus client. It records every request, and continues after a failed one.
type resumableUpload struct {
	*requester
	gateway, id string
	sent        content
	location    string
	offset      int
}

func (u *resumableUpload) send(next operation, request *http.Request, parse responseParser) operation {
	next.Kind, next.ID, next.Gateway = kindResumable, u.id, u.gateway
	request.Header.Set("Tus-Resumable", "1.0.0")
	return u.sendRequest(next, request, parse)
}

func (u *resumableUpload) parseOffset(result *operation, header http.Header, _ []byte) {
	offset, err := strconv.Atoi(header.Get("Upload-Offset"))
	if err != nil || offset < 0 || offset > u.sent.Size {
		offset = -1 // The check reports it.
	}
	result.ReportedOffset, u.offset = &offset, max(0, offset)
}

func (u *resumableUpload) create() operation {
	metadata := "id " + base64.StdEncoding.EncodeToString([]byte(u.id))
	if u.sent.File == "" {
		metadata += ",segment_bytes " + base64.StdEncoding.EncodeToString([]byte(strconv.Itoa(u.sent.SegmentBytes)))
	}
	request := u.newRequest(http.MethodPost, u.gateway+"/v1/uploads/", nil)
	request.Header.Set("Upload-Length", strconv.Itoa(u.sent.Size))
	request.Header.Set("Upload-Metadata", metadata)
	return u.send(operation{}, request, func(_ *operation, header http.Header, _ []byte) { u.location = u.gateway + header.Get("Location") })
}

// sendChunk sends all or some of the rest. It may pause in the middle, or disconnect there.
func (u *resumableUpload) sendChunk(random *rand.Rand) operation {
	chunk := u.sent.getBytes()[u.offset:]
	if random.IntN(3) > 0 {
		chunk = chunk[:1+random.IntN(len(chunk))]
	}
	next, middle := operation{SentOffset: u.offset + len(chunk)}, random.IntN(len(chunk))
	body := io.MultiReader(bytes.NewReader(chunk[:middle]), delayReader(drawDuration(random, 0, time.Second)), bytes.NewReader(chunk[middle:]))
	if random.IntN(5) == 0 {
		next.SentOffset, next.IsInterrupted, body = u.offset+middle, true, newInterruptedBody(chunk[:middle])
	}
	request := u.newRequest(http.MethodPatch, u.location, body)
	request.ContentLength = int64(len(chunk))
	request.Header.Set("Content-Type", "application/offset+octet-stream")
	request.Header.Set("Upload-Offset", strconv.Itoa(u.offset))
	return u.send(next, request, u.parseOffset)
}

// repeatUntilSuccess stops at a status that a client would not retry, or after recoveryTimeout.
func repeatUntilSuccess(send func() operation) operation {
	for deadline := time.Now().Add(recoveryTimeout); ; time.Sleep(250 * time.Millisecond) {
		if result := send(); result.isSuccess() || result.Status/100 == 4 || time.Now().After(deadline) {
			return result
		}
	}
}

// uploadResumable returns nil after a failure. id must be new, because a repeated last chunk may
// store the same bytes as a second version. The upload takes effect between the first request with
// the last byte and the first response with the full offset.
func (r *requester) uploadResumable(random *rand.Rand, gateway, id string, sent content) (record *api.Video) {
	upload := &resumableUpload{requester: r, gateway: gateway, id: id, sent: sent}
	summary := operation{Kind: kindUpload, ID: id, Gateway: gateway, Content: sent}
	result := repeatUntilSuccess(upload.create)
	for deadline := time.Now().Add(recoveryTimeout); result.isSuccess() && upload.offset < sent.Size && time.Now().Before(deadline); {
		if result = upload.sendChunk(random); result.SentOffset == sent.Size && summary.Call == 0 {
			summary.Call = result.Call
		}
		if !result.isSuccess() {
			time.Sleep(250 * time.Millisecond)
			result = repeatUntilSuccess(func() operation {
				return upload.send(operation{}, r.newRequest(http.MethodHead, upload.location, nil), upload.parseOffset)
			})
		}
	}
	if summary.Call == 0 {
		return nil
	}
	if summary.Return, summary.Status = result.Return, result.Status; upload.offset < sent.Size {
		summary.Status, summary.Error = 0, "the resumable upload is unfinished"
	}
	if r.history.add(summary); summary.isSuccess() {
		r.lookUp(chooseOne(random, r.gateways), id)
		repeatUntilSuccess(func() operation {
			return upload.send(operation{}, r.newRequest(http.MethodGet, upload.location, nil), func(result *operation, _ http.Header, body []byte) {
				record = parseRecord(result, body)
			})
		})
	}
	return record
}

func (w *workload) uploadAndDeleteResumable(random *rand.Rand) {
	id, sent := w.newID("resumable"), w.newContent(64+random.IntN(1<<20), 100_000)
	if w.uploadResumable(random, chooseOne(random, w.gateways), id, sent) != nil {
		w.download(chooseOne(random, w.gateways), id, 0, 0)
		w.deleteVideo(chooseOne(random, w.gateways), id)
	}
}
