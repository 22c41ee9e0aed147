package media

import (
	"archive/tar"
	"bytes"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestReopenedPackageIgnoresUnreferencedEntries(t *testing.T) {
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	require.NoError(t, writer.AddFS(fstest.MapFS{
		"index.m3u8": {Data: []byte("#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXTINF:4,\n0.ts\n#EXT-X-ENDLIST\n")},
		"0.ts":       {Data: []byte("preview")},
		"film.mpd": {Data: []byte(`<MPD xmlns="urn:mpeg:dash:schema:mpd:2011" type="static" mediaPresentationDuration="PT4S"><Period><AdaptationSet mimeType="video/mp2t">
<Representation id="0" bandwidth="1"><SegmentList duration="4"><SegmentURL media="film.ts"/></SegmentList></Representation></AdaptationSet></Period></MPD>`)},
		"film.ts": {Data: []byte("film")},
	}))
	require.NoError(t, writer.Close())
	source := bytes.NewReader(archive.Bytes())
	asset, err := Open(source, source.Size())
	require.NoError(t, err)
	require.Equal(t, "film.mpd", asset.template.Package.MPDPath)
	asset, err = ReopenPackage(source, source.Size(), map[string]bool{"film.mpd": true, "film.ts": true})
	require.NoError(t, err)
	require.Empty(t, asset.template.Package.MPDPath)
}

func TestOnlyNewPackagePrefersEntryWithoutSuffix(t *testing.T) {
	files := map[string]string{"0.ts": "x"}
	for name, variant := range map[string]string{"master.m3u8": "new.m3u8", "master-old.m3u8": "old.m3u8"} {
		files[name], files[variant] = "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\n"+variant+"\n", "#EXTM3U\n#EXTINF:4,\n0.ts\n#EXT-X-ENDLIST\n"
	}
	source := bytes.NewReader(buildArchive(files))
	asset, err := Open(source, source.Size())
	require.NoError(t, err)
	require.Contains(t, asset.template.Package.Multivariant, "new.m3u8")
	asset, err = ReopenPackage(source, source.Size(), nil)
	require.NoError(t, err)
	require.Contains(t, asset.template.Package.Multivariant, "old.m3u8")
}
