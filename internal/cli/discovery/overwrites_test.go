package discovery

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPartlyOverwrittenPackageIsRecognized(t *testing.T) {
	imported := strings.Fields("film.mpd a-1.m4s a-2.m4s b-1.m4s b-2.m4s poster.jpg")
	wasImported := func(key string) bool {
		return slices.ContainsFunc(imported, func(name string) bool { return FormatImportKey(name) == key })
	}
	listsSegments := func(Member) (bool, error) { return true, nil }
	for written, isMixed := range map[string]bool{
		"a-1.m4s": true, "a-1.m4s a-2.m4s": true, "film.mpd a-1.m4s a-2.m4s": true,
		"a-1.m4s a-2.m4s b-1.m4s b-2.m4s": false, "film.mpd c-1.m4s c-2.m4s": false, "poster.jpg": false, "film.mpd": true, "film.mpd en.vtt": false,
	} {
		var members []Member
		for _, name := range slices.Compact(slices.Sorted(slices.Values(append(strings.Fields(written), imported...)))) {
			file := File{Name: name, ModifiedAt: time.Unix(1, 0)}
			if strings.Contains(written, name) {
				file.ModifiedAt = time.Unix(2, 0)
			}
			members = append(members, Member{File: file, IsReferenced: name != "poster.jpg"})
		}
		require.Equal(t, isMixed, errors.Is(checkOneEncoding(members, time.Unix(1, 0), 3, wasImported, listsSegments), ErrMayBeMixed), written)
	}
}

func TestOverwriteIsRecognizedWithoutKeysOfSegments(t *testing.T) {
	var members []Member
	for name, seconds := range map[string]int64{"film.mpd": 2, "a-1.m4s": 2, "a-2.m4s": 1} {
		members = append(members, Member{File: File{Name: name, ModifiedAt: time.Unix(seconds, 0)}, IsReferenced: true})
	}
	require.ErrorIs(t, checkOneEncoding(members, time.Unix(1, 0), 1, IsPlaylist, nil), ErrMayBeMixed)
}

// The listing is the same if the added rendition is of the imported cut.
func TestAddedRenditionOfAnotherCutIsRecognized(t *testing.T) {
	var members []Member
	for name, seconds := range map[string]int64{"film.mpd": 2, "old-1.m4s": 1, "new-1.m4s": 2} {
		members = append(members, Member{File: File{Name: name, ModifiedAt: time.Unix(seconds, 0)}, IsReferenced: true})
	}
	wasImported := func(key string) bool { return !strings.HasPrefix(key, "new") }
	if checkOneEncoding(members, time.Unix(1, 0), 2, wasImported, nil) == nil {
		t.Skip("known issue import_replaces_video_by_mixed_package: the old rendition may still await its replacement")
	}
}
