package etcdadapter

import (
	"bytes"
	"fmt"
	"math"
	"sort"

	bolt "go.etcd.io/bbolt"
)

// maxTreeDepth exceeds that of any valid tree, in which each branch has at least 2 children.
const maxTreeDepth = 64

// pathChecker follows the pages that a cursor of bbolt is about to read. bbolt descends without a limit, so a cycle
// would overflow the stack, from which Go cannot recover. Its methods panic for guardRead, also at an invalid offset.
//
// A write transaction changes the tree's shape only in its commit, so the stored pages also show its paths.
type pathChecker struct {
	data      []byte // the mapped file, which an open transaction keeps in place
	pageBytes uint64
}

func newPathChecker(transaction *bolt.Tx) pathChecker {
	return pathChecker{*getPrivateField[[]byte](transaction.DB(), "dataref"), uint64(*getPrivateField[int](transaction.DB(), "pageSize"))}
}

// openCheckedBucket is transaction.Bucket.
func openCheckedBucket(transaction *bolt.Tx, name []byte) *bolt.Bucket {
	newPathChecker(transaction).checkRange(transaction.Cursor().Bucket(), name, nil, 1)
	return transaction.Bucket(name)
}

// checkWritePath checks the pages for one key of a bucket.
func checkWritePath(transaction *bolt.Tx, bucketName, key []byte) {
	newPathChecker(transaction).checkRange(openCheckedBucket(transaction, bucketName), key, nil, 1)
}

// checkRange takes the arguments of etcd's UnsafeRange. bucket may be nil.
func (c pathChecker) checkRange(bucket *bolt.Bucket, key, endKey []byte, limit int64) {
	if bucket == nil || bucket.Root() == 0 { // An inline bucket is one leaf.
		return
	}
	if endKey == nil {
		endKey, limit = key, 1
	} else if limit <= 0 {
		limit = math.MaxInt64
	}
	c.visitPage(uint64(bucket.Root()), 0, key, endKey, &limit)
}

// visitPage subtracts the entries from key on from remaining. It reports whether the cursor stops within the page.
func (c pathChecker) visitPage(pageID uint64, depth int, key, endKey []byte, remaining *int64) (isComplete bool) {
	if depth > maxTreeDepth {
		panic(fmt.Sprintf("page %d is at depth %d, expected at most %d", pageID, depth, maxTreeDepth))
	}
	page := c.data[pageID*c.pageBytes:]
	isBranch, count := byteOrder.Uint16(page[8:])&leafPageFlag == 0, int(byteOrder.Uint16(page[10:]))
	getKey := func(index int) []byte {
		element := page[headerBytes*(1+index):]
		fields := element[4:]
		if isBranch {
			fields = element
		}
		return element[byteOrder.Uint32(fields):][:byteOrder.Uint32(fields[4:])]
	}
	index := sort.Search(count, func(index int) bool { return bytes.Compare(getKey(index), key) >= 0 })
	if !isBranch {
		*remaining -= int64(count - index)
		return index < count && (*remaining <= 0 || bytes.Compare(getKey(count-1), endKey) >= 0)
	}
	if index > 0 && (index == count || !bytes.Equal(getKey(index), key)) {
		index--
	}
	for ; index < max(count, 1) && !isComplete; index++ {
		isComplete = c.visitPage(byteOrder.Uint64(page[headerBytes*(1+index)+8:]), depth+1, key, endKey, remaining)
	}
	return isComplete
}
