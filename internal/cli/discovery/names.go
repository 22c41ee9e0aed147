package discovery

import (
	"fmt"
	"io/fs"
	"iter"
	"path"
	"slices"
	"strings"
	"unicode"

	"github.com/sovira/vodstore/internal/format/media/hlspackage"
)

var (
	audioExtensions = []string{".m4a", ".mka"}
	// videoExtensions includes formats that the server refuses, so that their files fail with advice
	// instead of being left out.
	videoExtensions   = append(strings.Fields(".mp4 .m4v .mov .mkv .webm .ts .m2ts .mts .avi .flv .wmv .mpg .mpeg .mxf .ogv .3gp .3g2 .m2t .f4v .asf .vob .ismv"), audioExtensions...)
	segmentExtensions = strings.Fields(".m4s .cmfv .cmfa .aac .mp3 .ac3 .ec3")
	// otherExtensions mark files that are no videos, whatever their content: sidecar files, segments and partial copies.
	otherExtensions = strings.Fields(`.jpg .jpeg .png .webp .gif .avif .heic .bif .svg .srt .vtt .webvtt .ass .ssa .ttml .dfxp .scc .sub .idx
		.txt .md .json .xml .yaml .yml .csv .tsv .nfo .html .css .js .pdf .log .md5 .sha256 .key .zip .gz .tar .mp3 .aac .wav .flac
		.m4s .cmfv .cmfa .cmft .m3u .bak .tmp .part .partial .filepart .crdownload ._copying_`)
	// genericNames are names of playlists and their directories that do not tell titles apart.
	genericNames = strings.Fields("master index playlist manifest main stream video out output multivariant prog_index hls dash cmaf")
)

func hasExtension(name string, extensions ...string) bool {
	return slices.Contains(extensions, strings.ToLower(path.Ext(name)))
}

// HasVideoExtension reports whether name is that of a video or audio file.
func HasVideoExtension(name string) bool { return hasExtension(name, videoExtensions...) }

// IsPlaylist reports whether name is that of an HLS playlist or an MPD.
func IsPlaylist(name string) bool { return hasExtension(name, ".m3u8", ".mpd") && !isHidden(name) }

// MayBeTitle reports whether file is a playlist or may be a video.
func MayBeTitle(file File) bool {
	return IsPlaylist(file.Name) || HasVideoExtension(file.Name) || needsProbe(file)
}

// needsProbe reports whether only the content tells if the file is a video.
func needsProbe(file File) bool {
	return file.Size > 0 && !HasVideoExtension(file.Name) && !IsPlaylist(file.Name) && !hasExtension(file.Name, otherExtensions...)
}

// IsGenericName reports whether the last element of name, such as master or hls, does not tell titles apart.
func IsGenericName(name string) bool {
	return slices.Contains(genericNames, strings.ToLower(path.Base(name)))
}

func isDirectoryName(name string) bool { return name == "" || strings.HasSuffix(name, "/") }

// isHidden is false for the dot segments that tools copy into keys from paths such as ./film.mp4.
func isHidden(name string) bool {
	for segment := range strings.SplitSeq(name, "/") {
		if strings.HasPrefix(segment, ".") && segment != "." && segment != ".." {
			return true
		}
	}
	return false
}

// isDirectoryMarker recognizes the objects with which the S3 console, s3fs and Hadoop represent directories.
func isDirectoryMarker(file File) bool {
	return !file.IsDirectory && (isDirectoryName(file.Name) || strings.HasSuffix(file.Name, "_$folder$"))
}

// getDirectory returns the part of name up to its last slash.
func getDirectory(name string) string {
	directory, _ := path.Split(name)
	return directory
}

// ListAncestors yields the directories that contain name, from the nearest to the root.
func ListAncestors(name string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for directory := getDirectory(name); yield(directory) && directory != ""; {
			directory = getDirectory(directory[:len(directory)-1])
		}
	}
}

// TrimExtension returns name up to its last dot.
func TrimExtension(name string) string { return strings.TrimSuffix(name, path.Ext(name)) }

// convertToPath returns the path in an archive of a relative name, without empty segments and dot segments.
func convertToPath(relativeName string) (string, error) {
	cleaned := path.Clean("./" + relativeName)
	if !fs.ValidPath(cleaned) || cleaned == "." || strings.ContainsFunc(cleaned, unicode.IsControl) || len(path.Base(cleaned)) > hlspackage.MaxPathBytes {
		return "", fmt.Errorf("its name leaves the package, or has a control character or more than %d bytes", hlspackage.MaxPathBytes)
	}
	return cleaned, nil
}
