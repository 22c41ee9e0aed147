package replicas

import (
	"slices"
	"time"
)

// A period lasts at most 1/periodAgeRatio of its age, so a year has a few hundred of them.
const periodAgeRatio = 8

// period holds the decayed views that were counted from Start, in Unix seconds, until the next period.
type period struct {
	_     struct{} `cbor:",toarray"`
	Start int64
	Views float64
}

// viewHistory tells how much of the counted traffic a video has missed by being new. The oldest period is first.
type viewHistory []period

func (h viewHistory) addViews(now time.Time, views float64) viewHistory {
	if len(h) == 0 || h[len(h)-1].Start < now.Unix() {
		for index := len(h) - 3; index >= 0; index-- {
			if end := h[index+2].Start; periodAgeRatio*(end-h[index].Start) <= now.Unix()-end {
				h[index].Views += h[index+1].Views
				h = slices.Delete(h, index+1, index+2)
			}
		}
		h = append(h, period{Start: now.Unix()})
	}
	h[len(h)-1].Views += views
	return h
}

// sumViewsBefore returns the views of the periods that began before the second of end.
func (h viewHistory) sumViewsBefore(end time.Time) (views float64) {
	for index := 0; index < len(h) && h[index].Start < end.Unix(); index++ {
		views += h[index].Views
	}
	return views
}
