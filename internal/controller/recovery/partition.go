package recovery

import (
	"cmp"
	"math/big"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	// markersPerPartition bounds the controller's memory, which holds the markers of two partitions.
	markersPerPartition = 1_000_000
	// markersPerResponse lets a node answer with about one page for each partition.
	markersPerResponse = 50_000
	// bucketsPerPartition gives a bucket about 1,300 videos, whose evidence fits in a CPU cache.
	bucketsPerPartition = 64
)

// countPartitions returns a count that is coprime to shardCount. Both divide the same hash, so a common
// factor would confine each partition to some of the shards.
func countPartitions(surveys map[video.NodeID]*nodeSurvey, shardCount int) int {
	totalCount, maxCount := 0, 0
	for _, survey := range surveys {
		totalCount, maxCount = totalCount+survey.markerCount, max(maxCount, survey.markerCount)
	}
	count := 1 + max(totalCount/markersPerPartition, maxCount/markersPerResponse)
	for new(big.Int).GCD(nil, nil, big.NewInt(int64(count)), big.NewInt(int64(shardCount))).Int64() > 1 {
		count++
	}
	return count
}

// listedMarker is a marker in the response of a node.
type listedMarker struct {
	packed   video.PackedMarker
	node     video.NodeID
	isStored bool
}

// markerBucket has all markers of some videos of one shard.
type markerBucket struct {
	markers []listedMarker
	// storedIDs are those of its videos that the catalog had at the start of the pass. They may have no marker.
	storedIDs []string
}

// partitionMarkers has the same number of buckets for each shard. A bucket's index modulo the shard count is its shard.
type partitionMarkers []markerBucket

func newPartitionMarkers(shardCount int) partitionMarkers {
	return make(partitionMarkers, shardCount*max(batchesPerShard, bucketsPerPartition/shardCount))
}

func (m partitionMarkers) addList(node video.NodeID, list *control.MarkerList) error {
	addMarkers := func(packed []byte, isStored bool) error {
		return video.SplitPackedMarkers(packed, func(marker video.PackedMarker) {
			bucket := &m[marker.HashVideoID()%uint64(len(m))]
			bucket.markers = append(bucket.markers, listedMarker{marker, node, isStored})
		})
	}
	return cmp.Or(addMarkers(list.PackedStored, true), addMarkers(list.PackedAbsent, false))
}

// addStoredIDs takes IDs that are separated by spaces.
func (m partitionMarkers) addStoredIDs(ids string) {
	for id := range strings.FieldsSeq(ids) {
		bucket := &m[xxh3.HashString(id)%uint64(len(m))]
		bucket.storedIDs = append(bucket.storedIDs, id)
	}
}

func (b markerBucket) mergeMarkers() (evidenceSet, error) {
	evidence := make(evidenceSet, len(b.markers)/video.TotalFragments)
	for _, id := range b.storedIDs {
		evidence.addVideo(id)
	}
	var marker video.Marker
	for _, listed := range b.markers {
		if err := listed.packed.Unpack(&marker); err != nil {
			return nil, err
		}
		evidence.addMarker(listed.node, &marker, listed.isStored)
	}
	return evidence, nil
}
