package etcdadapter

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"os"

	bolt "go.etcd.io/bbolt"
)

// The layout of bbolt's pages. A page's header, an element and a bucket's header have the same size.
const (
	headerBytes                  = 16
	branchPageFlag, leafPageFlag = 1, 2
)

var byteOrder = binary.NativeEndian

// pageWalker reads a database file that may be damaged. bbolt's own readers, including Tx.Check,
// trust each page: they can loop forever, or panic in a goroutine of their own.
type pageWalker struct {
	file      io.ReaderAt
	pageBytes uint64
	isVisited []bool // by page ID
}

type entryVisitor func(key, value []byte) error

// visitEntries calls visit for each entry of each bucket of transaction, in order. It returns an
// error unless the pages form a valid tree.
func visitEntries(transaction *bolt.Tx, visit func(bucket, key, value []byte) error) error {
	pageBytes := uint64(transaction.DB().Info().PageSize)
	// After a Raft snapshot, the path of the file is that of its successor.
	file := *getPrivateField[*os.File](transaction.DB(), "file")
	walker := pageWalker{file: file, pageBytes: pageBytes, isVisited: make([]bool, uint64(transaction.Size())/pageBytes)}
	const bucketFlag = 1
	return walker.visitPage(uint64(transaction.Cursor().Bucket().Root()), subtree{leafFlags: bucketFlag, visit: func(name, bucket []byte) error {
		if len(bucket) < headerBytes {
			return fmt.Errorf("bucket %.40q has %d bytes, expected at least %d", name, len(bucket), headerBytes)
		}
		entries := subtree{visit: func(key, value []byte) error { return visit(name, key, value) }}
		if rootID := byteOrder.Uint64(bucket); rootID != 0 {
			return walker.visitPage(rootID, entries)
		}
		return walker.visitElements(0, bucket[headerBytes:], entries)
	}})
}

// subtree is what a page's ancestors require of it.
type subtree struct {
	firstKey, endKey []byte // its keys are in [firstKey, endKey); nil is no bound
	leafFlags        uint32
	visit            entryVisitor
}

func (w *pageWalker) visitPage(pageID uint64, expected subtree) error {
	page, err := w.readPages(pageID, 1)
	if err != nil {
		return err
	}
	overflow, err := w.readPages(pageID+1, uint64(byteOrder.Uint32(page[12:])))
	if err != nil {
		return err
	}
	return w.visitElements(pageID, append(page, overflow...), expected)
}

func (w *pageWalker) readPages(firstID, count uint64) ([]byte, error) {
	for offset := range count {
		pageID := firstID + offset
		if pageID >= uint64(len(w.isVisited)) || w.isVisited[pageID] {
			return nil, fmt.Errorf("page %d is referenced twice, or is beyond the %d pages in use", pageID, len(w.isVisited))
		}
		w.isVisited[pageID] = true
	}
	pages := make([]byte, count*w.pageBytes)
	if _, err := w.file.ReadAt(pages, int64(firstID*w.pageBytes)); err != nil {
		return nil, fmt.Errorf("read page %d: %w", firstID, err)
	}
	return pages, nil
}

func (w *pageWalker) visitElements(pageID uint64, page []byte, expected subtree) error {
	elements, isValid := parseElements(pageID, page, expected)
	if !isValid {
		return fmt.Errorf("page %d has an invalid header, element or key order", pageID)
	}
	for index, current := range elements {
		var err error
		if current.childID == 0 {
			err = expected.visit(current.key, current.value)
		} else {
			child := expected
			if child.firstKey = current.key; index+1 < len(elements) {
				child.endKey = elements[index+1].key
			}
			err = w.visitPage(current.childID, child)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// pageElement has a value in a leaf page, and a childID in a branch page.
type pageElement struct {
	key, value []byte
	childID    uint64
}

// parseElements decodes a page. pageID is 0 for a bucket's inline page, which is a leaf.
func parseElements(pageID uint64, page []byte, expected subtree) (elements []pageElement, isValid bool) {
	if len(page) < headerBytes || byteOrder.Uint64(page) != pageID {
		return nil, false
	}
	flags, count := byteOrder.Uint16(page[8:]), int(byteOrder.Uint16(page[10:]))
	isBranch := flags == branchPageFlag && count > 0 && pageID != 0
	if (flags != leafPageFlag && !isBranch) || headerBytes*(1+count) > len(page) {
		return nil, false
	}
	elements = make([]pageElement, count)
	for index := range elements {
		current, data := &elements[index], page[headerBytes*(1+index):]
		readField := func(fieldIndex int) int { return int(byteOrder.Uint32(data[4*fieldIndex:])) }
		var keyOffset, keyBytes, valueBytes int
		if isBranch {
			keyOffset, keyBytes, current.childID = readField(0), readField(1), byteOrder.Uint64(data[8:])
			isValid = current.childID != 0
		} else {
			keyOffset, keyBytes, valueBytes = readField(1), readField(2), readField(3)
			isValid = readField(0) == int(expected.leafFlags)
		}
		if !isValid || keyBytes == 0 || keyOffset+keyBytes+valueBytes > len(data) {
			return nil, false
		}
		current.key, current.value = data[keyOffset:][:keyBytes], data[keyOffset+keyBytes:][:valueBytes]
		if bytes.Compare(current.key, expected.firstKey) < 0 || (expected.endKey != nil && bytes.Compare(current.key, expected.endKey) >= 0) ||
			(index > 0 && bytes.Compare(current.key, elements[index-1].key) <= 0) {
			return nil, false
		}
	}
	return elements, true
}
