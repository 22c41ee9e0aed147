package faults_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"path"
	"strings"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/api"
)

// requestTimeout exceeds the timeouts of a gateway, so the gateway decides the outcome of a read.
const requestTimeout = 45 * time.Second

// requester sends each request once and records it. It does not use package client, whose retries
// and verification would hide what the gateways return.
type requester struct {
	gateways    []string
	token       string
	httpClient  *http.Client
	history     recorder[operation]
	uploadCount atomic.Int64
}

func newRequester(gateways []string, token string) *requester {
	transport := &http.Transport{MaxIdleConnsPerHost: 256, IdleConnTimeout: 30 * time.Second}
	return &requester{gateways: gateways, token: token, httpClient: &http.Client{Transport: transport, Timeout: requestTimeout}}
}

// send performs and records next. parse, if not nil, receives the response if its status is 2xx,
// even if the body is incomplete.
func (r *requester) send(next operation, method, target string, body []byte, parse func(*operation, http.Header, []byte)) operation {
	request, err := http.NewRequest(method, next.Gateway+target, bytes.NewReader(body))
	if err != nil {
		panic(err)
	}
	request.Header.Set("Authorization", "Bearer "+r.token)
	if next.Length > 0 {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", next.First, next.First+next.Length-1))
	}
	next.Call = getTime()
	response, err := r.httpClient.Do(request)
	if err == nil {
		body, err = io.ReadAll(response.Body)
		response.Body.Close()
		next.Status = response.StatusCode
	} else if failure, found := errors.AsType[*net.OpError](err); found && failure.Op == "dial" {
		next.IsUnsent = true
	}
	next.Return = getTime()
	if err != nil {
		next.Error = err.Error()
	} else if next.Status/100 != 2 {
		next.Error = fmt.Sprintf("%.600s", bytes.TrimSpace(body))
	}
	if next.Status/100 == 2 && parse != nil {
		parse(&next, response.Header, body)
	}
	r.history.add(next)
	return next
}

func digestRecord(record *api.Video) recordDigest {
	digest, homes := recordDigest{ID: record.ID, Version: record.Version, SHA256: record.SHA256, Size: record.Size}, map[string]bool{}
	for _, names := range record.Fragments {
		if len(names) > 0 {
			homes[names[0]] = true
			digest.ExtraCopies += len(names) - 1
		}
	}
	digest.DistinctHomes = len(homes)
	return digest
}

// sendForRecord sends a request whose response is a record, which is nil after a failure.
func (r *requester) sendForRecord(next operation, method, query string, body []byte) (record *api.Video) {
	r.send(next, method, "/v1/videos/"+next.ID+query, body, func(result *operation, _ http.Header, body []byte) {
		if err := json.Unmarshal(body, &record); err != nil {
			record, result.Error = nil, err.Error()
			return
		}
		result.Version, result.Records = record.Version, []recordDigest{digestRecord(record)}
	})
	return record
}

func (r *requester) upload(gateway, id string, size, segmentBytes int) *api.Video {
	// An odd multiplier gives each of contentPoolBytes uploads its own offset.
	sent := content{Offset: int(r.uploadCount.Add(1) * 7_654_321 % contentPoolBytes), Size: size, SegmentBytes: segmentBytes}
	next := operation{Kind: kindUpload, ID: id, Gateway: gateway, Content: sent}
	return r.sendForRecord(next, http.MethodPut, fmt.Sprintf("?segment_bytes=%d", segmentBytes), sent.getBytes())
}

func (r *requester) uploadDemo(gateway, id string) *api.Video {
	return r.sendForRecord(operation{Kind: kindUpload, ID: id, Gateway: gateway, Content: content{Size: len(demoFile())}}, http.MethodPut, "", demoFile())
}

func (r *requester) lookUp(gateway, id string) *api.Video {
	return r.sendForRecord(operation{Kind: kindLookup, ID: id, Gateway: gateway}, http.MethodGet, "", nil)
}

func (r *requester) deleteVideo(gateway, id string) operation {
	return r.send(operation{Kind: kindDelete, ID: id, Gateway: gateway}, http.MethodDelete, "/v1/videos/"+id, nil, nil)
}

func (r *requester) listVideos(gateway, prefix string) operation {
	next := operation{Kind: kindList, ID: prefix, Gateway: gateway}
	return r.send(next, http.MethodGet, "/v1/videos?limit=10000&prefix="+prefix, nil, func(result *operation, _ http.Header, body []byte) {
		var list api.VideoList
		if err := json.Unmarshal(body, &list); err != nil {
			result.Error = err.Error()
		}
		for _, record := range list.Videos {
			result.Records = append(result.Records, digestRecord(&record))
		}
	})
}

func hashBody(result *operation, _ http.Header, body []byte) {
	result.BodyBytes, result.BodyHash = len(body), xxh3.Hash(body)
}

func (r *requester) download(gateway, id string, first, length int) operation {
	next := operation{Kind: kindDownload, ID: id, Gateway: gateway, First: first, Length: length}
	return r.send(next, http.MethodGet, "/v1/videos/"+id+"/source", nil, func(result *operation, header http.Header, body []byte) {
		result.Version = strings.Trim(header.Get("Etag"), `"`)
		hashBody(result, header, body)
	})
}

// listURIs returns the paths that the playlist at playlistPath refers to.
func listURIs(playlistPath string, playlist []byte) (paths []string) {
	for line := range strings.Lines(string(playlist)) {
		if line = strings.TrimSpace(line); line != "" && line[0] != '#' {
			paths = append(paths, path.Join(path.Dir(playlistPath), line))
		}
	}
	return paths
}

// stream is a started playback. Its paths are /play/ID/VERSION/….
type stream struct {
	id, version, playlistPath string
	segmentPaths              []string
}

// startStream returns nil after a failure.
func (r *requester) startStream(gateway, id, playbackPath string) (started *stream) {
	r.send(operation{Kind: kindStart, ID: id, Gateway: gateway}, http.MethodGet, playbackPath, nil, func(result *operation, _ http.Header, body []byte) {
		if paths := listURIs(playbackPath, body); result.Error == "" && len(paths) > 0 {
			result.Version = strings.Split(paths[0], "/")[3]
			started = &stream{id: id, version: result.Version, playlistPath: paths[0]}
		}
	})
	return started
}

func (r *requester) readPlaylist(gateway string, s *stream) operation {
	next := operation{Kind: kindPlaylist, ID: s.id, Gateway: gateway, Version: s.version}
	return r.send(next, http.MethodGet, s.playlistPath, nil, func(result *operation, _ http.Header, body []byte) {
		s.segmentPaths = listURIs(s.playlistPath, body)
		result.Index = len(s.segmentPaths)
	})
}

func (r *requester) readSegment(gateway string, s *stream, index int) operation {
	next := operation{Kind: kindSegment, ID: s.id, Gateway: gateway, Version: s.version, Index: index}
	return r.send(next, http.MethodGet, s.segmentPaths[index], nil, hashBody)
}
