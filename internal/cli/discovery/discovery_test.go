package discovery

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
	"pgregory.net/rapid"

	"github.com/sovira/vodstore/internal/format/video"
)

const (
	mp4Header  = "\x00\x00\x00\x18ftypisom"
	unreadable = "unreadable"
)

func TestMain(m *testing.M) {
	_ = flag.Set("rapid.seed", "1") // The command line overrides it.
	m.Run()
}

// memorySource lists its keys as S3 does.
type memorySource map[string]string

func (s memorySource) ListFiles(_ context.Context, directory string, isRecursive bool) iter.Seq2[File, error] {
	return func(yield func(File, error) bool) {
		var files []File
		for _, name := range slices.Sorted(maps.Keys(s)) {
			rest, isBelow := strings.CutPrefix(name, directory)
			if child, _, isNested := strings.Cut(rest, "/"); isBelow && isNested && !isRecursive {
				files = append(files, File{Name: directory + child + "/", IsDirectory: true})
			} else if isBelow {
				files = append(files, File{Name: name, Size: int64(len(s[name])), EntityTag: s[name]})
			}
		}
		for _, file := range slices.Compact(files) {
			if !yield(file, nil) {
				return
			}
		}
	}
}

func (s memorySource) ReadStart(_ context.Context, file File, _ int64) ([]byte, error) {
	if s[file.Name] == unreadable {
		return nil, errors.New("access denied")
	}
	return []byte(s[file.Name]), nil
}

// addFiles adds a file without meaningful content for each name in the list.
func (s memorySource) addFiles(list string) memorySource {
	for name := range strings.FieldsSeq(list) {
		s[name] = "data"
	}
	return s
}

func formatMedia(uris ...string) string {
	return "#EXTM3U\n#EXTINF:4,\n" + strings.Join(uris, "\n#EXTINF:4,\n") + "\n#EXT-X-ENDLIST\n"
}

func formatMultivariant(uris ...string) string {
	return "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\n" + strings.Join(uris, "\n#EXT-X-STREAM-INF:BANDWIDTH=1\n") + "\n"
}

func formatMPD(uri string) string {
	return `<MPD mediaPresentationDuration="PT4S"><Period><AdaptationSet><Representation><BaseURL>` + uri + `</BaseURL><SegmentBase indexRange="1-2"/></Representation></AdaptationSet></Period></MPD>`
}

func collectWalk(source Source, options Options) (titles []*Title, ignored []string) {
	var mutex sync.Mutex
	options.RootName = "root"
	options.VisitTitle = func(title *Title) {
		mutex.Lock()
		defer mutex.Unlock()
		titles = append(titles, title)
	}
	options.VisitIgnored = func(name, _ string) {
		mutex.Lock()
		defer mutex.Unlock()
		ignored = append(ignored, name)
	}
	Walk(context.Background(), source, options)
	return titles, ignored
}

// describeWalk returns a line for each title with its ID and paths, and for each ignored name.
func describeWalk(source Source, options Options) (lines []string) {
	titles, ignored := collectWalk(source, options)
	for _, title := range titles {
		line := title.ID + ":"
		for _, member := range title.Members {
			line += " " + member.Path
		}
		if title.Err != nil {
			line = "failed " + title.Name
		}
		lines = append(lines, strings.TrimSuffix(line, ": "))
	}
	for _, name := range ignored {
		lines = append(lines, "ignored "+name)
	}
	return lines
}

func parsePatterns(t *testing.T, patterns ...string) *video.PublicFiles {
	files, err := video.ParsePublicFiles(patterns)
	require.NoError(t, err)
	return files
}

func TestWalkDividesFilesIntoTitles(t *testing.T) {
	for name, test := range map[string]struct {
		source   memorySource
		options  Options
		expected []string
	}{
		"media playlists of episodes that share an intro": {
			source:   memorySource{"s/ep1.m3u8": formatMedia("intro.ts", "a0.ts"), "s/ep2.m3u8": formatMedia("intro.ts", "b0.ts")}.addFiles("s/intro.ts s/a0.ts s/a1.ts s/b0.ts s/ep2.en.vtt s/notes.txt s/ep3.mp4"),
			expected: []string{"s-ep1: a0.ts ep1.m3u8 intro.ts", "s-ep2: b0.ts ep2.en.vtt ep2.m3u8 intro.ts", "s-ep3", "ignored s/a1.ts", "ignored s/notes.txt"},
		},
		"multivariant playlists and MPDs of episodes": {
			source: memorySource{
				"ep1.m3u8": formatMultivariant("v/1.m3u8"), "v/1.m3u8": formatMedia("1.ts"), "ep1.mpd": formatMPD("1.mp4"),
				"ep2.m3u8": formatMultivariant("v/2.m3u8"), "v/2.m3u8": formatMedia("../2.mp4"), "second.mpd": formatMPD("2.mp4"), "ep3.mpd": formatMPD("3.mp4"),
			}.addFiles("v/1.ts 1.mp4 2.mp4 3.mp4"),
			expected: []string{"ep1: 1.mp4 ep1.m3u8 ep1.mpd v/1.m3u8 v/1.ts", "ep2: 2.mp4 ep2.m3u8 second.mpd v/2.m3u8", "ep3: 3.mp4 ep3.mpd"},
		},
		"one playlist and one MPD of different episodes": {
			source:   memorySource{"pilot.m3u8": formatMedia("1.ts"), "finale.mpd": formatMPD("2.mp4")}.addFiles("1.ts 2.mp4"),
			expected: []string{"pilot: 1.ts pilot.m3u8", "finale: 2.mp4 finale.mpd"},
		},
		"one package with alternative entries, a source file and auxiliary playlists": {
			source: memorySource{
				"f/master.m3u8": formatMultivariant("a.m3u8", "b.m3u8"), "f/mobile.m3u8": formatMultivariant("a.m3u8"), "f/a.m3u8": formatMedia("a.ts"), "f/b.m3u8": formatMedia("b.ts"),
				"f/dash/manifest.mpd": formatMPD("v.mp4"), "f/subs.m3u8": formatMedia("en.vtt"),
			}.addFiles("f/a.ts f/b.ts f/dash/v.mp4 f/en.vtt f/source.mov"),
			expected: []string{"f: a.m3u8 a.ts b.m3u8 b.ts dash/manifest.mpd dash/v.mp4 en.vtt master.m3u8 mobile.m3u8 source.mov subs.m3u8"},
		},
		"a playlist and an MPD of which one has a generic name": {
			source:   memorySource{"film.m3u8": formatMedia("1.ts"), "manifest.mpd": formatMPD("v.mp4")}.addFiles("1.ts v.mp4"),
			expected: []string{"root: 1.ts film.m3u8 manifest.mpd v.mp4"},
		},
		"titles below a package": {
			source:   memorySource{"s/trailer.m3u8": formatMedia("0.ts"), "s/1/index.m3u8": formatMedia("0.ts"), "s/more/raw": mp4Header}.addFiles("s/0.ts s/1/0.ts s/1/p.jpg s/art/p.jpg s/more/2.mp4 s/get/a.mp4"),
			options:  Options{Public: parsePatterns(t, "get")},
			expected: []string{"s: 0.ts art/p.jpg get/a.mp4 trailer.m3u8", "s-1: 0.ts index.m3u8 p.jpg", "s-more-2", "s-more-raw"},
		},
		"interstitials": {
			source: memorySource{
				"a.m3u8": formatMedia("0.ts") + `#EXT-X-DATERANGE:ID="1",X-ASSET-LIST="list.json"`, "list.json": `{"ASSETS":[{"URI":"ad/x.m3u8"}]}`, "ad/x.m3u8": formatMedia("0.ts"),
			}.addFiles("0.ts ad/0.ts"),
			expected: []string{"root: 0.ts a.m3u8 ad/0.ts ad/x.m3u8 list.json"},
		},
		"the files of invalid playlists are no videos": {
			source: memorySource{
				"a/master.m3u8": formatMultivariant("https://cdn.example/a/v/1.m3u8"), "a/v/1.m3u8": formatMedia("0.ts"),
				"b/ep1.mpd": formatMPD("first.mp4"), "b/ep2.mpd": "<MPD", "c/1.m3u8": formatMedia("0.ts"), "c/2.m3u8": unreadable, "d/1.m3u8": formatMedia("0.ts", "1.ts"),
			}.addFiles("a/v/0.ts b/first.mp4 b/second.mp4 c/0.ts d/0.ts"),
			expected: []string{"failed a/", "b-ep1: ep1.mpd first.mp4", "failed b/ep2.mpd", "ignored b/second.mp4", "failed c/", "failed d/"},
		},
		"parts": {
			source:   memorySource{"s/1/raw": mp4Header}.addFiles("s/1/480p.mp4 s/1/240p.mp4 s/1/audio/de.m4a s/1/en.srt s/1/poster.jpg s/1/bonus/a.mkv s/cover.jpg s/theme.m4a a.mp4 b.mp4"),
			options:  Options{CombinesParts: true},
			expected: []string{"s-1: 240p.mp4 480p.mp4 audio/de.m4a en.srt poster.jpg", "s-1-raw", "s-1-bonus: a.mkv", "s-theme", "a", "b", "ignored s/cover.jpg"},
		},
		"unknown extensions": {
			source:   memorySource{"a": mp4Header, "Film.2019": mp4Header, "a.mp4.part": mp4Header, "README": "This is no video file.", "photo": "\x00\x00\x00\x18ftypheic", "locked": unreadable},
			expected: []string{"a", "Film.2019", "ignored a.mp4.part", "ignored README", "ignored photo", "failed locked"},
		},
		"keys that other tools leave": {
			source:   memorySource{"d/": "", "d": "", "d_$folder$": ""}.addFiles("/a.mp4 ./b.mp4 ../c.mp4 d//e.mp4 d/._e.mp4 .trash/f.mp4 g\\h.mp4 old/i.mp4"),
			options:  Options{Excluded: parsePatterns(t, "old")},
			expected: []string{"a", "b", "c", "d-e", "g-h", "ignored d/", "ignored d", "ignored d_$folder$", "ignored d/._e.mp4", "ignored .trash/", "ignored old/"},
		},
		"keys that other tools leave in a package": {
			source:   memorySource{"p/a.m3u8": formatMedia("v/0.ts", "v//1.ts"), "p/v/": "", "p/v": "", "p/Icon\r": ""}.addFiles("p/./v/0.ts p/v/0.ts p/v//1.ts p/../x.txt"),
			expected: []string{"p: v/0.ts a.m3u8 v v/1.ts", "ignored p/v/", "ignored p/v/0.ts", "ignored p/../x.txt", "ignored p/Icon\r"},
		},
		"different objects with one path": {
			source:   memorySource{"a.m3u8": formatMedia("v/0.ts"), "v/0.ts": "first", "v//0.ts": "second"},
			expected: []string{"failed ", "ignored v/0.ts"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			require.ElementsMatch(t, test.expected, describeWalk(test.source, test.options))
		})
	}
}

func TestShardsAccountForEveryKey(t *testing.T) {
	segments := rapid.SampledFrom([]string{"a/", "b/", "hls/", "/", "./", "../", ".x/"})
	names := rapid.SampledFrom([]string{"", "a", "0.ts", "1.ts", "a.mp4", "b.m4a", "a.jpg", "a.m3u8", "b.m3u8", "index.m3u8", "b.mpd"})
	keys := rapid.Custom(func(t *rapid.T) string {
		return strings.Join(rapid.SliceOfN(segments, 0, 2).Draw(t, "directory"), "") + names.Draw(t, "name")
	})
	rapid.Check(t, func(t *rapid.T) {
		source := memorySource{}
		for _, key := range rapid.SliceOfN(keys, 0, 60).Draw(t, "keys") {
			uri := keys.Draw(t, "uri")
			source[key] = rapid.SampledFrom([]string{formatMedia(uri), formatMultivariant(uri), formatMPD(uri), mp4Header}).Draw(t, "content")
		}
		options := Options{CombinesParts: rapid.Bool().Draw(t, "parts")}
		titles, ignored := collectWalk(source, options)
		for key := range source {
			isIgnored := slices.ContainsFunc(ignored, func(name string) bool { return name == key || isHidden(name) && strings.HasPrefix(key, name) })
			isMember := slices.ContainsFunc(titles, func(title *Title) bool {
				return slices.ContainsFunc(title.Members, func(member Member) bool { return member.Name == key })
			})
			require.NotEqual(t, isIgnored, isMember, "key %q", key)
		}
		expected := describeWalk(source, options)
		var sharded []string
		for options.ShardCount = 3; options.ShardIndex < options.ShardCount; options.ShardIndex++ {
			sharded = append(sharded, describeWalk(source, options)...)
		}
		require.ElementsMatch(t, expected, sharded)
	})
}

func parseMappingText(text string) (*Mapping, error) {
	return ParseMapping(strings.NewReader(text), func(key string) (string, error) { return key, nil })
}

func TestMappingSelectsAndCombinesKeys(t *testing.T) {
	source := memorySource{"s/1.m3u8": formatMedia("a.ts"), "s/2.m3u8": formatMedia("b.ts"), "p/index.m3u8": formatMedia("v/0.ts")}.
		addFiles("s/a.ts s/b.ts s/art.jpg p/v/0.ts hd/7 sd/7.mp4 sd/8.mp4 .subs/7.srt other/a.mp4 x/7.mp4")
	const text = "key,id,part\nhd/7,film,1080p.mp4\nsd/7.mp4,film\n.subs/7.srt,film,de.srt\n\nsd/8.mp4,single,\ns/1.m3u8,pilot\ns/art.jpg,pilot,poster.jpg\np/,package\n" +
		"sd/8.mp4,incomplete\nabsent.srt,incomplete\nx/7.mp4,conflict\nsd/7.mp4,conflict\n,,\n"
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(text, ",", "\t"))
	require.NoError(t, err)
	for _, variant := range []string{
		text, utf16Text, strings.ReplaceAll(text, "\n", "\r"), "\ufeff" + strings.NewReplacer("\n", "\r\n", ",", ";", "key,", `"Key";`).Replace(text),
		"sep=,\r\n" + text, `"sep=,"` + "\n" + text, "\ufeffSEP=;\n" + strings.ReplaceAll(text, ",", ";"), strings.ReplaceAll("sep=,\n"+text, ",", "\t"), " \n,,\n" + text,
	} {
		mapping, err := parseMappingText(variant)
		require.NoError(t, err)
		require.ElementsMatch(t, []string{
			"film: 1080p.mp4 7.mp4 de.srt", "single", "pilot: 1.m3u8 a.ts poster.jpg", "package: index.m3u8 v/0.ts",
			"failed sd/8.mp4", "failed x/7.mp4", "ignored other/", "ignored s/2.m3u8", "ignored s/b.ts",
		}, describeWalk(source, Options{Mapping: mapping}))
	}
}

func TestInvalidMappingNamesTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		"":                          "expected the columns key, id",
		"a.mp4,a\n":                 "expected the columns key, id",
		"sep=,\nname,id\n":          `the header is "name,id"`,
		"key,id\n":                  "no rows",
		"key,id\na,a\nb,a/b\n":      "line 3:",
		"key,id\na,b,c\n":           "quote a key",
		"key,id\n\xe9.mp4,a\n":      "UTF-8",
		"key,id,part\na,a,../b.mp4": "leaves the package",
	} {
		_, err := parseMappingText(text)
		require.ErrorContains(t, err, expected, fmt.Sprintf("%q", text))
	}
}

func FuzzMapping(f *testing.F) {
	f.Add("key,id,part\np/,a\np/a.m3u8,b,c\np/0.ts,b\n")
	f.Fuzz(func(t *testing.T, text string) {
		if mapping, err := parseMappingText(text); err == nil {
			idCount := len(mapping.rowsByID)
			titles, _ := collectWalk(memorySource{"p/a.m3u8": formatMedia("0.ts")}.addFiles("p/0.ts a"), Options{Mapping: mapping})
			require.Len(t, titles, idCount)
		}
	})
}
