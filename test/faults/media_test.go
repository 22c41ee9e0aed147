package faults_test

import (
	"archive/tar"
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/media"
)

const (
	demoName = "demo.mp4"
	// recordingName begins and ends within a packet, so its download needs bytes that no segment has.
	recordingName = "cut.m2ts"
)

// mediaFile is an upload and the response to each of its playback URIs. The responses come from the
// remuxer, run in this process without faults; test/player checks the remuxer itself.
type mediaFile struct {
	source    []byte
	resources map[string][]byte
	// oldResources is what the earlier release of TestUpgrade serves, whose remuxer may differ.
	oldResources map[string][]byte
}

// mediaFiles is constant while clients run.
var mediaFiles map[string]*mediaFile

func getMediaContent(name string) content {
	return content{File: name, Size: len(mediaFiles[name].source)}
}

// loadMediaFiles reads parentDirectory/media, which it creates for a new run.
func loadMediaFiles(t *testing.T, parentDirectory string) {
	directory := filepath.Join(parentDirectory, "media")
	if _, err := os.Stat(directory); err != nil {
		createMediaFiles(t, directory)
	}
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	mediaFiles = map[string]*mediaFile{}
	for _, entry := range entries {
		source, err := os.ReadFile(filepath.Join(directory, entry.Name()))
		require.NoError(t, err)
		mediaFiles[entry.Name()] = &mediaFile{source: source, resources: renderResources(t, source)}
	}
}

// createMediaFiles encodes noise, into segments that exceed a socket buffer. The package addresses one file
// by byte ranges.
func createMediaFiles(t *testing.T, directory string) {
	require.NoError(t, os.MkdirAll(directory, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, demoName), media.GenerateDemo(), 0o600))
	if _, err := exec.LookPath("ffmpeg"); err != nil {
		t.Logf("NO LARGE MEDIA FILES in this run: %v", err)
		return
	}
	movie, packageDirectory := filepath.Join(directory, "noise.mp4"), t.TempDir()
	runFFmpeg := func(arguments string, paths ...string) {
		require.NoError(t, runCommand("ffmpeg", slices.Concat(strings.Fields(arguments), paths)...))
	}
	runFFmpeg("-f lavfi -i color=gray:size=320x180:rate=12,noise=alls=100:allf=t -f lavfi -i sine -t 20 -c:v libx264 -preset ultrafast -qp 24 -g 108 -sc_threshold 0 -c:a aac", movie)
	runFFmpeg("-i", movie, "-c", "copy", filepath.Join(directory, "noise.ts"))
	recordingPath := filepath.Join(directory, recordingName)
	runFFmpeg("-i", movie, "-c", "copy", recordingPath)
	recording, err := os.ReadFile(recordingPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(recordingPath, recording[100:len(recording)-100_001], 0o600))
	runFFmpeg("-i", movie, "-c", "copy", "-hls_playlist_type", "vod", "-hls_flags", "single_file", "-master_pl_name", "master.m3u8", filepath.Join(packageDirectory, "media.m3u8"))
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	require.NoError(t, writer.AddFS(os.DirFS(packageDirectory)))
	require.NoError(t, writer.Close())
	require.NoError(t, os.WriteFile(filepath.Join(directory, "noise.tar"), archive.Bytes(), 0o600))
}

func renderResources(t *testing.T, source []byte) map[string][]byte {
	asset, err := media.Open(bytes.NewReader(source), int64(len(source)))
	require.NoError(t, err)
	var objects [][]byte
	emitted, err := asset.Emit(t.Context(), func(object []byte) error {
		objects = append(objects, slices.Clone(object))
		return nil
	})
	require.NoError(t, err)
	resources := map[string][]byte{}
	var addReferences func(playlistPath string, text []byte)
	addReferences = func(playlistPath string, text []byte) {
		playlist, err := hls.ParsePlaylist(playlistPath, string(text), 100)
		require.NoError(t, err)
		for _, reference := range playlist.References {
			resource, found := hls.Resolve(emitted, reference.Path)
			require.True(t, found, reference.Path)
			body := slices.Clone(resource.Body)
			for _, slice := range resource.Slices {
				body = append(body, objects[slice.Object][slice.Offset:][:slice.Length]...)
			}
			if resources[reference.Path] = body; reference.Kind == hls.KindPlaylist {
				addReferences(reference.Path, body)
			}
		}
	}
	addReferences("", hls.RenderMultivariant(emitted, ""))
	return resources
}
