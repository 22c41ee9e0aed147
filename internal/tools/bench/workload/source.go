package workload

import (
	"archive/tar"
	"bytes"
	"fmt"
	"io"
	"sort"
	"sync"

	"github.com/sovira/vodstore/internal/format/video"
)

const (
	// MultivariantPath is the entry playlist among a video's files.
	MultivariantPath = "master.m3u8"
	tarBlockBytes    = 512
)

// File is a playlist or a segment of a video in the form of an HLS directory.
type File struct {
	Path     string
	Size     int
	Generate func() []byte
}

// ListFiles returns the video as an HLS directory.
func (v *Video) ListFiles() (files []File) {
	addPlaylist := func(path string, text []byte) {
		files = append(files, File{path, len(text), func() []byte { return text }})
	}
	multivariant := []byte("#EXTM3U\n")
	for renditionIndex := range v.Renditions {
		rendition, directory := &v.Renditions[renditionIndex], fmt.Sprintf("%d/", renditionIndex)
		media := fmt.Appendf(nil, "#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-TARGETDURATION:%d\n#EXT-X-PLAYLIST-TYPE:VOD\n", video.SegmentSeconds)
		audioGroup := ""
		if v.IsLadder() {
			media, audioGroup = append(media, "#EXT-X-MAP:URI=\"init.mp4\"\n"...), `,AUDIO="audio"`
			files = append(files, rendition.newFile(directory+"init.mp4", InitSegment))
		}
		for index := range v.SegmentCount {
			name := fmt.Sprintf("%d.m4s", index)
			media = fmt.Appendf(media, "#EXTINF:%d,\n%s\n", video.SegmentSeconds, name)
			files = append(files, rendition.newFile(directory+name, index))
		}
		uri := directory + "media.m3u8"
		addPlaylist(uri, append(media, "#EXT-X-ENDLIST\n"...))
		if v.IsLadder() && renditionIndex == len(v.Renditions)-1 {
			multivariant = fmt.Appendf(multivariant, "#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"audio\",NAME=\"main\",DEFAULT=YES,URI=%q\n", uri)
		} else {
			multivariant = fmt.Appendf(multivariant, "#EXT-X-STREAM-INF:BANDWIDTH=%d,CODECS=\"avc1.640028,mp4a.40.2\"%s\n%s\n", rendition.SegmentBytes*8/video.SegmentSeconds, audioGroup, uri)
		}
	}
	addPlaylist(MultivariantPath, multivariant)
	return files
}

func (r *Rendition) newFile(path string, index int) File {
	return File{path, r.GetSize(index), func() []byte { return r.GenerateSegment(nil, index) }}
}

// wrapInTar returns the file with its tar header and padding.
func (f File) wrapInTar() File {
	size := tarBlockBytes + (f.Size+tarBlockBytes-1)/tarBlockBytes*tarBlockBytes
	return File{f.Path, size, func() []byte {
		entry := bytes.NewBuffer(make([]byte, 0, size))
		// The header is valid and the buffer cannot fail.
		_ = tar.NewWriter(entry).WriteHeader(&tar.Header{Name: f.Path, Size: int64(f.Size), Mode: 0o644, Format: tar.FormatUSTAR})
		return append(entry.Bytes(), f.Generate()...)[:size]
	}}
}

// Size returns the length of the video's source.
func (v *Video) Size() int64 {
	if v.IsLadder() {
		return v.OpenSource().Size()
	}
	return int64(v.SegmentCount) * int64(v.Renditions[0].SegmentBytes)
}

// OpenSource returns the bytes to upload: a ladder's tar archive, and otherwise the segments.
func (v *Video) OpenSource() *io.SectionReader {
	source, size := &concatenation{}, int64(0)
	addPart := func(part File) {
		size += int64(part.Size)
		source.parts, source.ends = append(source.parts, part), append(source.ends, size)
	}
	if v.IsLadder() {
		for _, file := range v.ListFiles() {
			addPart(file.wrapInTar())
		}
		addPart(File{Size: 2 * tarBlockBytes, Generate: func() []byte { return make([]byte, 2*tarBlockBytes) }})
	} else {
		for index := range v.SegmentCount {
			addPart(v.Renditions[0].newFile("", index))
		}
	}
	return io.NewSectionReader(source, 0, size)
}

// concatenation generates its parts on demand.
type concatenation struct {
	parts []File
	ends  []int64
	// remainders maps the offset at which a read ended to the unread rest of that part.
	remainders sync.Map
}

// ReadAt requires a range within the parts.
func (c *concatenation) ReadAt(destination []byte, offset int64) (int, error) {
	stored, _ := c.remainders.LoadAndDelete(offset)
	remainder, _ := stored.([]byte)
	for rest := destination; len(rest) > 0; {
		if len(remainder) == 0 {
			index := sort.Search(len(c.ends), func(index int) bool { return c.ends[index] > offset })
			remainder = c.parts[index].Generate()[c.parts[index].Size-int(c.ends[index]-offset):]
		}
		byteCount := copy(rest, remainder)
		rest, remainder, offset = rest[byteCount:], remainder[byteCount:], offset+int64(byteCount)
	}
	if len(remainder) > 0 {
		c.remainders.Store(offset, remainder)
	}
	return len(destination), nil
}
