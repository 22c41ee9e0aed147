package video

import "github.com/zeebo/xxh3"

// ViewCountPageCount is the number of pages in which the catalog stores view counts.
const ViewCountPageCount = 4096

// LocateViewCount returns the page of a video's view count, and its key within that page. Both are a stored format.
func LocateViewCount(videoID string) (pageIndex int, fingerprint uint32) {
	hash := xxh3.HashString(videoID)
	return int((hash >> 32) % ViewCountPageCount), uint32(hash)
}
