package main

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const fragmentBytes = 38 << 20

// library computes each record from its index.
type library struct {
	videoCount, zoneCount int
	// nodeIDs has the same number of nodes in each zone. The zone of one is its index modulo zoneCount.
	nodeIDs []video.NodeID
	// files has, by node and inventory bucket, the video's index times video.TotalFragments plus the fragment.
	files [][control.InventoryBucketCount][]uint32
}

// hashIndex is the finalizer of SplitMix64.
func hashIndex(index int) uint64 {
	hash := uint64(index+1) * 0x9e3779b97f4a7c15
	hash = (hash ^ hash>>30) * 0xbf58476d1ce4e5b9
	hash = (hash ^ hash>>27) * 0x94d049bb133111eb
	return hash ^ hash>>31
}

// getVersion puts the video into the inventory bucket of its index modulo control.InventoryBucketCount.
func getVersion(index int) (version video.Version) {
	binary.LittleEndian.PutUint64(version[:], hashIndex(index)<<32|uint64(index))
	return version
}

func getReference(index int) video.Reference {
	return video.Reference{ID: fmt.Sprintf("title-%016x", hashIndex(index)), Version: getVersion(index)}
}

// getHomeIndex returns the index in nodeIDs of a fragment's home. Consecutive fragments are in consecutive zones.
func (l *library) getHomeIndex(hash uint64, fragment int) int {
	zoneSize, zone := len(l.nodeIDs)/l.zoneCount, (int(hash&0xffff)+fragment)%l.zoneCount
	stride := 1 + int(hash>>16&0xffff)%max(1, zoneSize/video.TotalFragments)
	return zone + l.zoneCount*((int(hash>>32)+fragment*stride)%zoneSize)
}

// indexBucket fills one bucket of files, and visits its keys.
func (l *library) indexBucket(bucket int, visit func(nodeIndex int, key video.CopyKey)) {
	for index := bucket; index < l.videoCount; index += control.InventoryBucketCount {
		hash, version := hashIndex(index), getVersion(index)
		for fragment := range video.TotalFragments {
			nodeIndex := l.getHomeIndex(hash, fragment)
			l.files[nodeIndex][bucket] = append(l.files[nodeIndex][bucket], uint32(index*video.TotalFragments+fragment))
			visit(nodeIndex, video.CopyKey{Version: version, Fragment: uint8(fragment)})
		}
	}
}

func (l *library) appendKeys(keys []video.CopyKey, nodeIndex, bucket int) []video.CopyKey {
	if nodeIndex < len(l.files) {
		for _, file := range l.files[nodeIndex][bucket] {
			keys = append(keys, video.CopyKey{Version: getVersion(int(file / video.TotalFragments)), Fragment: uint8(file % video.TotalFragments)})
		}
	}
	return keys
}

func (l *library) iterateRecords(yield func(*video.Record) bool) {
	for index := range l.videoCount {
		reference, hash := getReference(index), hashIndex(index)
		record := &video.Record{
			ID: reference.ID, Version: reference.Version, CreatedAt: time.Unix(1_700_000_000, int64(index)).UTC(), Size: video.DataFragments * fragmentBytes,
			Duration: 10 * time.Minute, SegmentCount: 150, ObjectCount: 152, FragmentBytes: fragmentBytes,
		}
		for fragment := range record.Homes {
			record.Homes[fragment] = video.Copy{Node: l.nodeIDs[l.getHomeIndex(hash, fragment)], Fragment: uint8(fragment)}
		}
		if !yield(record) {
			return
		}
	}
}
