package discovery

import (
	"context"
	"fmt"
	"iter"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// timedSource lists a file from its time on, which is relative to start.
type timedSource struct {
	memorySource
	start   time.Time
	offsets map[string]time.Duration
}

func (s timedSource) ListFiles(ctx context.Context, directory string, isRecursive bool) iter.Seq2[File, error] {
	return func(yield func(File, error) bool) {
		for file, err := range s.memorySource.ListFiles(ctx, directory, isRecursive) {
			if file.ModifiedAt = s.start.Add(s.offsets[file.Name]); !file.ModifiedAt.After(time.Now()) && !yield(file, err) {
				return
			}
		}
	}
}

func TestMediaPlaylistIsNoTitleWhileAWriterIsActive(t *testing.T) {
	for name, test := range map[string]struct {
		directory, laterName string
		// age is that of the playlist at the walk, delay the time from there to the check, and offset that to laterName.
		age, delay, offset, expectedWait time.Duration
		libraryCount                     int
		isRefused                        bool
	}{
		"next rendition":           {directory: "ep/", laterName: "ep/french.m3u8", offset: 9 * time.Second, expectedWait: quiescenceDuration, isRefused: true},
		"segment of a sibling":     {directory: "ep/1/", laterName: "ep/2/7.m4s", offset: time.Second, expectedWait: quiescenceDuration, isRefused: true},
		"master after the listing": {directory: "ep/1/", laterName: "ep/master.m3u8", offset: time.Second, delay: time.Minute, isRefused: true},
		"finished writer":          {directory: "ep/", age: 6 * time.Second, expectedWait: 4 * time.Second},
		"another title":            {directory: "ep/", laterName: "other/0.m4s", offset: time.Second, expectedWait: quiescenceDuration},
		"library":                  {directory: "films/a/", laterName: "films/b/0.m4s", offset: time.Second, libraryCount: 40},
		"old title":                {directory: "ep/", age: 48 * time.Hour, laterName: "ep/french.m3u8", offset: time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				source := timedSource{memorySource{test.directory + "english.m3u8": formatMedia("0.m4s"), test.directory + "0.m4s": "x"}, time.Now().Add(-test.age), map[string]time.Duration{}}
				if test.laterName != "" {
					source.memorySource[test.laterName], source.offsets[test.laterName] = "x", test.age+test.offset
				}
				for index := range test.libraryCount {
					source.memorySource[fmt.Sprintf("films/z%d/index.m3u8", index)] = "x"
				}
				titles, _ := collectWalk(source, Options{})
				time.Sleep(test.delay)
				for _, title := range titles {
					if startedAt := time.Now(); title.Name == test.directory {
						err := title.CheckComplete(t.Context())
						require.Equal(t, test.isRefused, err != nil, "err=%v", err)
						require.Equal(t, test.expectedWait, time.Since(startedAt))
						return
					}
				}
				t.Fatalf("no title has the name %q", test.directory)
			})
		})
	}
}
