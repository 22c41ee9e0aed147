package control

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/internal/format/video"
)

// InventoryBucketCount is the number of parts into which an inventory is divided by version.
const InventoryBucketCount = 1024

// GetInventoryBucket returns the bucket of every copy of version.
func GetInventoryBucket(version video.Version) int {
	return int(binary.LittleEndian.Uint16(version[:])) % InventoryBucketCount
}

// BucketSet is a bit set of inventory buckets.
type BucketSet [InventoryBucketCount / 8]byte

// Add includes bucket in the set.
func (s *BucketSet) Add(bucket int) { s[bucket/8] |= 1 << (bucket % 8) }

// Contains reports whether bucket is in the set.
func (s *BucketSet) Contains(bucket int) bool { return s[bucket/8]&(1<<(bucket%8)) != 0 }

// InventoryDigests holds the sum of the key hashes in each bucket, so that an inventory of any
// size can be compared with the catalog in 8 KiB.
type InventoryDigests [InventoryBucketCount]uint64

// Add includes key in the digest of its bucket.
func (d *InventoryDigests) Add(key video.CopyKey) { d[GetInventoryBucket(key.Version)] += HashKey(key) }

// HashKey returns the hash of key in digests and key sets.
func HashKey(key video.CopyKey) uint64 {
	var encoded [len(key.Version) + 9]byte
	encoded[copy(encoded[:], key.Version[:])] = key.Fragment
	binary.LittleEndian.PutUint64(encoded[len(key.Version)+1:], uint64(key.ID))
	return xxh3.Hash(encoded[:])
}

// KeySet holds the sorted hashes of copy keys: 2 MB for a disk of 10 TB.
type KeySet []uint64

// NewKeySet returns the set of keys.
func NewKeySet(keys []video.CopyKey) KeySet {
	set := make(KeySet, len(keys))
	for index, key := range keys {
		set[index] = HashKey(key)
	}
	slices.Sort(set)
	return set
}

// Contains reports whether key is in the set.
func (s KeySet) Contains(key video.CopyKey) bool {
	_, found := slices.BinarySearch(s, HashKey(key))
	return found
}

// ListUnavailableCopies is answered from a storage node's memory.
const ListUnavailableCopies Procedure[UnavailableCopiesRequest, UnavailableCopies] = "/vodstore.v1.Storage/ListUnavailableCopies"

// UnavailableCopiesRequest selects one disk, which bounds the message.
type UnavailableCopiesRequest struct {
	DiskIndex *int
}

// UnavailableCopies holds the copies of each hung or failed disk, by its index in StorageStatus.Disks.
type UnavailableCopies struct {
	ByDisk map[int]KeySet
}

// InventoryRequest asks for the digests of all buckets and for the keys in Buckets.
type InventoryRequest struct {
	Buckets BucketSet
	// MaxKeyCount, if positive, limits the answer to the buckets that fit, and at least one.
	MaxKeyCount int
	// IsContinuation lets the node answer from its index, since it has just read its directories.
	IsContinuation bool
}

// Inventory describes the copies in a node's directories.
type Inventory struct {
	InventoryID uint64
	Digests     InventoryDigests
	Keys        []video.CopyKey
	// UnreadableKeys are the files whose header is unreadable, which Keys omits.
	UnreadableKeys []video.CopyKey
	// OmittedBuckets are the requested buckets that exceeded MaxKeyCount.
	OmittedBuckets BucketSet
}

// GetInventory is the storage procedure that audits use.
const GetInventory Procedure[InventoryRequest, Inventory] = "/vodstore.v1.Storage/GetInventory"

// maxKeysPerInventory keys take at most 28 MB of maxMessageBytes.
const maxKeysPerInventory = 1_000_000

// ReadInventory returns the keys in buckets, from as many calls of GetInventory as their number requires.
func ReadInventory(buckets BucketSet, getInventory func(*InventoryRequest) (*Inventory, error)) (*Inventory, error) {
	inventory, err := getInventory(&InventoryRequest{Buckets: buckets, MaxKeyCount: maxKeysPerInventory})
	for err == nil && inventory.OmittedBuckets != (BucketSet{}) {
		page, err := getInventory(&InventoryRequest{Buckets: inventory.OmittedBuckets, MaxKeyCount: maxKeysPerInventory, IsContinuation: true})
		if err != nil {
			return nil, err
		}
		inventory.Keys, inventory.UnreadableKeys = append(inventory.Keys, page.Keys...), append(inventory.UnreadableKeys, page.UnreadableKeys...)
		inventory.OmittedBuckets = page.OmittedBuckets
	}
	return inventory, err
}

// splitBuckets divides the requested buckets by MaxKeyCount.
func (r *InventoryRequest) splitBuckets(keyLists ...[]video.CopyKey) (listed, omitted BucketSet) {
	var keyCounts [InventoryBucketCount]int
	for _, keys := range keyLists {
		for _, key := range keys {
			keyCounts[GetInventoryBucket(key.Version)]++
		}
	}
	listedCount := 0
	for bucket, keyCount := range keyCounts {
		switch {
		case !r.Buckets.Contains(bucket):
		case r.MaxKeyCount > 0 && listedCount > 0 && listedCount+keyCount > r.MaxKeyCount:
			omitted.Add(bucket)
		default:
			listed.Add(bucket)
			listedCount += keyCount
		}
	}
	return listed, omitted
}

// BuildInventory answers the request for a node that holds keys and unreadableKeys.
func (r *InventoryRequest) BuildInventory(inventoryID uint64, keys, unreadableKeys []video.CopyKey) *Inventory {
	listed, omitted := r.splitBuckets(keys, unreadableKeys)
	inventory := &Inventory{InventoryID: inventoryID, OmittedBuckets: omitted}
	for _, key := range keys {
		inventory.Digests.Add(key)
		if listed.Contains(GetInventoryBucket(key.Version)) {
			inventory.Keys = append(inventory.Keys, key)
		}
	}
	for _, key := range unreadableKeys {
		if listed.Contains(GetInventoryBucket(key.Version)) {
			inventory.UnreadableKeys = append(inventory.UnreadableKeys, key)
		}
		// No record has this fragment index, so the bucket differs whether the file is referenced or not.
		key.Fragment += video.TotalFragments
		inventory.Digests.Add(key)
	}
	return inventory
}
