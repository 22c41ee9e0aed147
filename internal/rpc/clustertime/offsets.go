package clustertime

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"
)

const readTimeout = 2 * time.Second

// MeasureOffset returns by how much the wall clock of the node at address is certainly ahead of
// now, or behind it if negative. Equal clocks give exactly 0. The result is too small by less than
// the round trip plus the second that the Date header, which every release sends, rounds off.
func MeasureOffset(ctx context.Context, client *http.Client, address string, now func() time.Time) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+"/healthz", nil)
	if err != nil {
		return 0, err
	}
	sentAt := now()
	response, err := client.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	receivedAt := now()
	_, _ = io.Copy(io.Discard, response.Body)                         // Reaching the end lets the connection be reused.
	if roundTrip := receivedAt.Sub(sentAt); roundTrip > readTimeout { // This process was paused.
		return 0, fmt.Errorf("reading the clock of %s took %s, expected at most %s", address, roundTrip, readTimeout)
	}
	date, err := http.ParseTime(response.Header.Get("Date"))
	if err != nil {
		return 0, fmt.Errorf("read the clock of %s: %w", address, err)
	}
	minOffset, maxOffset := date.Sub(receivedAt), date.Add(time.Second).Sub(sentAt)
	return min(max(0, minOffset), maxOffset), nil
}
