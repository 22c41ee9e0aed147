package peercache

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"
	"unsafe"

	"github.com/maypok86/otter/v2"

	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/reuse"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const lookUpProcedure control.Procedure[lookup, lookupResult] = "/vodstore.v1.Gateway/LookUpObject"

const (
	// Prices are averages, so only a ratio above priceTolerance is significant.
	priceTolerance = 4
	// maxLeaseObjects is how many lookups one lookup can replace.
	maxLeaseObjects = 16
)

// videoKey includes the object count because a version's layout can be converted.
type videoKey struct {
	_           struct{} `cbor:",toarray"`
	Version     video.Version
	ObjectCount int
}

// lookup asks a video's coordinator who holds an object.
type lookup struct {
	Video  videoKey
	Access reuse.Access
	// IsPassive leaves the directory unchanged.
	IsPassive bool
	// Claimant, unless 0, becomes the object's holder if the forecast is worth Price.
	Claimant memberID
	Price    float64
	// AcceptsLease lets the claim cover the following objects, while no other gateway holds them.
	AcceptsLease bool
}

// holderList is an object's holder and the previous one, from which it may still be in transfer.
type holderList [2]memberID

type lookupResult struct {
	Forecast     reuse.Forecast
	Holders      holderList
	LeaseObjects int
}

type videoEntry struct {
	mutex   sync.Mutex
	states  reuse.Video
	holders []holderList
}

// directory tracks the requests and holders of the videos that this gateway coordinates. It is
// only a hint: a wrong or lost entry costs a read from the storage nodes.
type directory struct {
	epoch  time.Time
	videos *otter.Cache[videoKey, *videoEntry]
}

func newDirectory(maxBytes int64) *directory {
	const videoOverheadBytes, objectBytes = 256, int(unsafe.Sizeof(reuse.ObjectState{}) + unsafe.Sizeof(holderList{}))
	return &directory{epoch: time.Now(), videos: otter.Must(&otter.Options[videoKey, *videoEntry]{
		MaximumWeight: uint64(maxBytes),
		Weigher: func(key videoKey, _ *videoEntry) uint32 {
			return uint32(videoOverheadBytes + key.ObjectCount*objectBytes)
		},
	})}
}

func (d *directory) lookUp(_ context.Context, request *lookup) (*lookupResult, error) {
	index, count := request.Access.Object, request.Video.ObjectCount
	if index < 0 || index >= count || count > 2*manifest.MaxObjectCount {
		return nil, fmt.Errorf("invalid lookup: object_index=%d object_count=%d", index, count)
	}
	entry, _ := d.videos.ComputeIfAbsent(request.Video, func() (*videoEntry, bool) {
		return &videoEntry{states: make(reuse.Video, count), holders: make([]holderList, count)}, false
	})
	entry.mutex.Lock()
	defer entry.mutex.Unlock()
	result := &lookupResult{Holders: entry.holders[index]}
	if request.IsPassive {
		return result, nil
	}
	if result.Forecast = entry.states.Record(request.Access, time.Since(d.epoch)); request.Claimant == 0 {
		return result, nil
	}
	if request.AcceptsLease {
		result.LeaseObjects = entry.countLeaseObjects(index, request.Claimant)
	}
	isKept := result.Forecast.GetWait(0).Seconds()*request.Price < priceTolerance
	for claimed := index; claimed <= index+result.LeaseObjects; claimed++ {
		if holders := &entry.holders[claimed]; !isKept {
			*holders = holderList{}
		} else if holders[0] != request.Claimant {
			*holders = holderList{request.Claimant, holders[0]}
		}
	}
	return result, nil
}

func (e *videoEntry) countLeaseObjects(index int, claimant memberID) int {
	end := min(index+1+maxLeaseObjects, len(e.holders))
	if slices.ContainsFunc(e.holders[max(0, index-1):end], func(holders holderList) bool { return holders[0] != 0 && holders[0] != claimant }) {
		return 0
	}
	return end - index - 1
}
