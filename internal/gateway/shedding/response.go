package shedding

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"time"

	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	// cmsdHeader is CMSD-Dynamic of CTA-5006.
	cmsdHeader = "Cmsd-Dynamic"
	// holdHeader takes Signal.Hold, in milliseconds, from a stream's owner to the Writer of the viewer's gateway.
	holdHeader = "Vodstore-Hold"
	// heldByteCount divides a hold. Shaka Player abandons a response after 5 s without a byte.
	heldByteCount = 4
	// maxLimitedAge, in seconds, lets a cache that has not declared itself absorb a crowd, and soon forget a limit.
	maxLimitedAge = 10
)

var unlimitedCMSD = formatCMSD(UnlimitedBitrate)

func formatCMSD(maxBitrate float64) []string {
	return []string{`"vodstore";mb=` + strconv.Itoa(int(math.Max(1, maxBitrate/1000)))}
}

// IsFromCache reports whether a caching proxy has sent the request. It would give a signal to other viewers, and hide theirs.
func IsFromCache(request *http.Request) bool {
	return len(request.Header["Via"])+len(request.Header["Cdn-Loop"]) > 0
}

// IsLimited reports whether CMSD rules out a rung.
func (s *Signal) IsLimited() bool { return 0 < s.MaxBitrate && s.MaxBitrate < UnlimitedBitrate }

// SetHeaders adds the signal to a response.
func (s *Signal) SetHeaders(header http.Header) {
	if s.MaxBitrate == UnlimitedBitrate {
		header[cmsdHeader] = unlimitedCMSD
	} else if s.IsLimited() {
		header[cmsdHeader] = formatCMSD(s.MaxBitrate)
		var maxAge int
		if _, err := fmt.Sscanf(header.Get("Cache-Control"), "public, max-age=%d", &maxAge); err == nil && maxAge > maxLimitedAge {
			header.Set("Cache-Control", fmt.Sprintf("public, max-age=%d", maxLimitedAge))
		}
		delete(header, "Etag") // A revalidation would keep the limit in the cache.
	}
	if s.Hold > 0 {
		header[holdHeader] = []string{strconv.FormatInt(s.Hold.Milliseconds(), 10)}
	}
}

// Writer withholds the last bytes of a response with a hold. To a player's estimate that equals a slow
// link, and the gateway needs no memory for the rest of the body.
type Writer struct {
	http.ResponseWriter
	arrivedAt  time.Time
	hold       time.Duration
	unsentSize int // of a response with a hold
	heldBytes  []byte
}

// NewWriter returns a Writer for a request that has just arrived from a viewer. The handler must call Finish.
func NewWriter(writer http.ResponseWriter) *Writer {
	return &Writer{ResponseWriter: writer, arrivedAt: time.Now()}
}

// Unwrap serves http.ResponseController.
func (w *Writer) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// takeHold moves the hold from the header to w.
func (w *Writer) takeHold() {
	if header := w.Header(); len(header[holdHeader]) > 0 {
		milliseconds, _ := strconv.Atoi(header[holdHeader][0])
		w.hold = time.Duration(milliseconds) * time.Millisecond
		w.unsentSize, _ = strconv.Atoi(header.Get("Content-Length")) // Without one, nothing is withheld.
		delete(header, holdHeader)
	}
}

// WriteHeader implements http.ResponseWriter.
func (w *Writer) WriteHeader(status int) {
	w.takeHold()
	w.ResponseWriter.WriteHeader(status)
}

func (w *Writer) Write(data []byte) (int, error) {
	if w.takeHold(); w.unsentSize <= 0 {
		return w.ResponseWriter.Write(data)
	}
	sentSize := min(len(data), max(0, w.unsentSize-heldByteCount))
	if count, err := w.ResponseWriter.Write(data[:sentSize]); err != nil {
		return count, err
	}
	w.unsentSize, w.heldBytes = w.unsentSize-sentSize, append(w.heldBytes, data[sentSize:]...)
	return len(data), nil
}

// Finish sends the held bytes at equal intervals, the last one when the hold has passed.
func (w *Writer) Finish(ctx context.Context) {
	w.takeHold()
	for index := range w.heldBytes {
		if http.NewResponseController(w.ResponseWriter).Flush() == nil {
			wait.Sleep(ctx, (w.hold-time.Since(w.arrivedAt))/time.Duration(len(w.heldBytes)-index))
		}
		_, _ = w.ResponseWriter.Write(w.heldBytes[index : index+1]) // After a failure, the viewer sees that the body is incomplete.
	}
}
