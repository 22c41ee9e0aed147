package staging

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/api"
)

const directoryPageSize = 32

// Query selects up to Limit keys that have Prefix and follow After. Those with Delimiter after Prefix are grouped.
type Query struct {
	Prefix, Delimiter, After string
	Limit                    int
}

// Page is the result of a Query.
type Page struct {
	Objects        []*Object
	CommonPrefixes []string
	IsTruncated    bool
	// Last is the last key or common prefix.
	Last string
}

// entry is an object, or a common prefix without one.
type entry struct {
	name   string
	object *Object
}

// ListObjects includes every acknowledged write.
func (s *Store) ListObjects(ctx context.Context, bucket string, query Query) (Page, error) {
	return s.listEntries(ctx, bucket, query, func(v *view) []*Object {
		return slices.DeleteFunc(v.listObjects(), func(object *Object) bool { return object.Key <= query.After })
	})
}

// ListUploads is ListObjects for multipart uploads. With afterUploadID, it includes the later uploads of query.After.
func (s *Store) ListUploads(ctx context.Context, bucket string, query Query, afterUploadID string) (Page, error) {
	return s.listEntries(ctx, bucket, query, func(v *view) []*Object {
		return slices.DeleteFunc(v.listUploads(), func(upload *Object) bool {
			return upload.Key < query.After || upload.Key == query.After && (afterUploadID == "" || upload.UploadID <= afterUploadID)
		})
	})
}

// groupObjects returns one more entry than the limit, if there is one.
func (q *Query) groupObjects(objects []*Object) (entries []entry) {
	for _, object := range objects {
		rest, hasPrefix := strings.CutPrefix(object.Key, q.Prefix)
		if group, _, isGrouped := strings.Cut(rest, q.Delimiter); hasPrefix && (q.Delimiter == "" || !isGrouped) {
			entries = append(entries, entry{object.Key, object})
		} else if name := q.Prefix + group + q.Delimiter; hasPrefix && name > q.After {
			entries = append(entries, entry{name: name})
		}
	}
	return q.mergeEntries(entries)
}

func (q *Query) mergeEntries(lists ...[]entry) []entry {
	entries := slices.Concat(lists...)
	slices.SortFunc(entries, func(x, y entry) int {
		if x.name != y.name || x.object == nil || y.object == nil {
			return strings.Compare(x.name, y.name)
		}
		return strings.Compare(x.object.UploadID, y.object.UploadID)
	})
	entries = slices.Compact(entries)
	return entries[:min(len(entries), q.Limit+1)]
}

func (s *Store) listEntries(ctx context.Context, bucketName string, query Query, list func(*view) []*Object) (page Page, err error) {
	bucket, err := s.GetBucket(ctx, bucketName)
	if err != nil || query.Limit == 0 {
		return page, err
	}
	readDirectories := func(directories ...directory) ([]entry, error) {
		results := make([][]entry, len(directories))
		group, ctx := errgroup.WithContext(ctx)
		for index, d := range directories {
			group.Go(func() (err error) {
				var interrupted *deletion
				results[index], err = readView(ctx, s, d, func(v *view) []entry {
					hasObsoleteDeletions := len(v.DeletedKeys) > 0 && !s.mayReplayPacks()
					if (len(v.Snapshots) > 0 || hasObsoleteDeletions) && !v.isCurrent && len(v.Uploads) == 0 && v.isEmpty() {
						s.scheduleCompaction(d) // Nothing else tells that the video has left the trash.
					}
					interrupted = v.findInterruptedDeletion()
					return query.groupObjects(list(v))
				})
				if err != nil {
					return err
				}
				return s.completeDeletion(ctx, d, interrupted) // The client finds no key whose delete it could repeat.
			})
		}
		err := group.Wait()
		return query.mergeEntries(results...), err
	}
	start := max(query.Prefix, query.After)
	unmatched, err := readDirectories(directory{bucket: bucketName})
	var entries []entry
	if first := findDirectory(bucket, start); err == nil && first.root != "" {
		entries, err = readDirectories(first)
	}
	for after, isComplete := formatLogID(bucketName, start), false; err == nil && !isComplete && len(entries) <= query.Limit; {
		if name := getLastPrefix(entries); name != "" { // The other directories of a common prefix add nothing.
			after = max(after, formatLogID(bucketName, name)+"\x7f")
		}
		var directories []directory
		var next []entry
		if directories, after, isComplete, err = s.listDirectories(ctx, bucket, query.Prefix, after); err == nil {
			next, err = readDirectories(directories...)
			entries = query.mergeEntries(entries, next)
		}
	}
	entries = query.mergeEntries(entries, unmatched)
	page.IsTruncated = len(entries) > query.Limit
	for _, listed := range entries[:min(len(entries), query.Limit)] {
		if page.Last = listed.name; listed.object != nil {
			page.Objects = append(page.Objects, listed.object)
		} else {
			page.CommonPrefixes = append(page.CommonPrefixes, listed.name)
		}
	}
	return page, err
}

// getLastPrefix returns "" unless the last entry is a common prefix.
func getLastPrefix(entries []entry) string {
	if len(entries) == 0 || entries[len(entries)-1].object != nil {
		return ""
	}
	return entries[len(entries)-1].name
}

// listDirectories returns a page of those whose root has prefix, and whose log ID follows after.
func (s *Store) listDirectories(ctx context.Context, bucket *api.Bucket, prefix, after string) (directories []directory, last string, isComplete bool, err error) {
	heads, err := s.Videos.Catalog.ListStagingIDs(ctx, after, formatLogID(bucket.Name, prefix), directoryPageSize)
	for _, head := range heads {
		// An earlier bucket with the name may have left a log under other rules.
		if _, root := parseLogID(head.ID); findDirectory(bucket, root).root == root {
			directories = append(directories, findDirectory(bucket, root))
		}
		last = head.ID
	}
	return directories, cmp.Or(last, after), len(heads) < directoryPageSize, err
}
