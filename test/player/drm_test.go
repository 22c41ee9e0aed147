package player

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/media/mp4"
	"github.com/sovira/vodstore/internal/format/media/track"
)

const contentKey = "0123456789abcdef"

// keyID is zero, which Shaka Player assumes for the identity key format of HLS.
var keyID = make([]byte, 16)

func startKeyServer(t *testing.T, response string) (url string, requestCount *atomic.Int32) {
	requestCount = new(atomic.Int32)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		writer.Header().Set("Access-Control-Allow-Origin", "*")
		writer.Header().Set("Access-Control-Allow-Headers", "*")
		_, _ = io.WriteString(writer, response)
	}))
	t.Cleanup(server.Close)
	return server.URL, requestCount
}

func editFiles(t *testing.T, pattern string, edit func([]byte) []byte) {
	t.Helper()
	paths, _ := filepath.Glob(pattern)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, edit(content), 0o600))
	}
}

func insertBefore(marker, text string) func([]byte) []byte {
	return func(content []byte) []byte { return bytes.Replace(content, []byte(marker), []byte(text+marker), 1) }
}

func (e *environment) testKeyServer(t *testing.T) {
	keyURL, requestCount := startKeyServer(t, contentKey)
	directory, keyPath := t.TempDir(), filepath.Join(t.TempDir(), "key")
	require.NoError(t, os.WriteFile(keyPath, []byte(contentKey), 0o600))
	require.NoError(t, os.WriteFile(keyPath+".info", []byte(keyURL+"/key?id=1\n"+keyPath+"\n"), 0o600))
	runFFmpeg(t, directory, standard+vod+"-master_pl_name master.m3u8 -hls_key_info_file", keyPath+".info", "media.m3u8")
	sessionKey := `#EXT-X-SESSION-KEY:METHOD=AES-128,URI="` + keyURL + "/key?id=1\"\n"
	editFiles(t, directory+"/master.m3u8", insertBefore("#EXT-X-STREAM-INF", sessionKey))
	record := e.uploadPath(t, &fixture{name: "aes-128", entry: "."}, directory)
	multivariant, _ := e.fetchPath(t, record.PlaybackPath)
	require.Contains(t, multivariant, sessionKey)
	require.Zero(t, requestCount.Load(), "only players fetch the key")
	e.openPage(t).playWithSeeks(hlsJS, e.describeVideo(record, record.PlaybackPath))
	require.Positive(t, requestCount.Load())
}

func (e *environment) testClearKey(t *testing.T) {
	encode := base64.RawURLEncoding.EncodeToString
	licenseURL, requestCount := startKeyServer(t, fmt.Sprintf(`{"keys": [{"kty": "oct", "kid": %q, "k": %q}]}`, encode(keyID), encode([]byte(contentKey))))
	directory := t.TempDir()
	runFFmpeg(t, directory, standard+packageDASH+"-hls_playlist 1 a.mpd")
	var clearInit []byte
	editFiles(t, directory+"/init-stream1.m4s", func(content []byte) []byte {
		clearInit = content
		return protectAudioEntry(content)
	})
	editFiles(t, directory+"/chunk-stream1-*", func(content []byte) []byte { return encryptSegment(t, clearInit, content) })
	editFiles(t, directory+"/a.mpd", insertBefore(`<Representation id="1"`,
		`<ContentProtection schemeIdUri="urn:mpeg:dash:mp4protection:2011" value="cenc" xmlns:cenc="urn:mpeg:cenc:2013" cenc:default_KID="00000000-0000-0000-0000-000000000000"/>
		<ContentProtection schemeIdUri="urn:uuid:e2719d58-a985-b3c9-781a-b030af78d30e" value="ClearKey1.0" xmlns:dashif="https://dashif.org/CPS"><dashif:Laurl>`+licenseURL+`</dashif:Laurl></ContentProtection>`))
	editFiles(t, directory+"/media_1.m3u8", insertBefore("#EXT-X-MAP",
		`#EXT-X-KEY:METHOD=SAMPLE-AES-CTR,KEYFORMAT="identity",URI="data:text/plain;base64,`+base64.StdEncoding.EncodeToString([]byte(contentKey))+"\"\n"))
	record, p := e.uploadPath(t, &fixture{name: "cenc", entry: "."}, directory), e.openPage(t)
	p.playWithSeeks(shaka, e.describeVideo(record, record.PlaybackPath))
	require.Zero(t, requestCount.Load())
	p.playWithSeeks(shaka, e.describeVideo(record, record.DASHPath))
	require.Positive(t, requestCount.Load())
}

// protectAudioEntry turns the mp4a entry in boxes into enca.
func protectAudioEntry(boxes []byte) (result []byte) {
	for len(boxes) > 0 {
		size := binary.BigEndian.Uint32(boxes)
		boxType, payload := string(boxes[4:8]), boxes[8:size]
		switch boxes = boxes[size:]; boxType {
		case "moov", "trak", "mdia", "minf", "stbl":
			payload = protectAudioEntry(payload)
		case "stsd":
			payload = slices.Concat(payload[:8], protectAudioEntry(payload[8:]))
		case "mp4a":
			const isProtectedWith8ByteIV = 0x0108
			boxType, payload = "enca", slices.Concat(payload, mp4.BuildBox("sinf", mp4.BuildBox("frma", []byte("mp4a")),
				mp4.BuildBox("schm", mp4.EncodeWords(0), []byte("cenc"), mp4.EncodeWords(0x10000)),
				mp4.BuildBox("schi", mp4.BuildBox("tenc", mp4.EncodeWords(0, isProtectedWith8ByteIV), keyID))))
		}
		result = append(result, mp4.BuildBox(boxType, payload)...)
	}
	return result
}

// encryptSegment returns a fragment with a senc box and the samples encrypted whole.
func encryptSegment(t *testing.T, initSegment, segment []byte) []byte {
	file := slices.Concat(initSegment, segment)
	movie, err := mp4.Demux(track.NewReader(bytes.NewReader(file), int64(len(file))))
	require.NoError(t, err)
	block, err := aes.NewCipher([]byte(contentKey))
	require.NoError(t, err)
	var entries, vectors, data []byte
	for _, sample := range movie.Tracks[0].Samples {
		vector, content := []byte(rand.Text()[:8]), file[sample.Offset:][:sample.Size]
		cipher.NewCTR(block, slices.Concat(vector, make([]byte, 8))).XORKeyStream(content, content)
		entries, vectors, data = append(entries, mp4.EncodeWords(sample.Duration, sample.Size)...), append(vectors, vector...), append(data, content...)
	}
	const defaultBaseIsMoof, hasOffsetDurationsAndSizes = 0x20000, 0x301
	count, decodeTimeBox := uint32(len(vectors)/8), segment[bytes.Index(segment, []byte("tfdt"))-4:][:20]
	buildHeader := func(dataOffset int) []byte {
		return mp4.BuildBox("moof", mp4.BuildBox("mfhd", mp4.EncodeWords(0, 1)), mp4.BuildBox("traf", mp4.BuildBox("tfhd", mp4.EncodeWords(defaultBaseIsMoof, 1)), decodeTimeBox,
			mp4.BuildBox("trun", mp4.EncodeWords(hasOffsetDurationsAndSizes, count, uint32(dataOffset)), entries), mp4.BuildBox("senc", mp4.EncodeWords(0, count), vectors)))
	}
	return append(buildHeader(len(buildHeader(0))+8), mp4.BuildBox("mdat", data)...)
}
