package faults_test

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"path"
	"strings"
	"sync/atomic"
	"testing/iotest"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/api"
)

// requestTimeout exceeds the timeouts of a gateway, so the gateway decides the outcome of a read.
const requestTimeout = 45 * time.Second

// requester sends each request once and records it. It does not use package client, whose retries
// and verification would hide what the gateways return.
type requester struct {
	gateways     []string
	proxy        string // if set, receives the playback requests of gateways[0]
	token        string
	httpClient   *http.Client
	slowClient   *http.Client // for operations with a ReadDelay
	viewerClient *http.Client // for operations with a Deadline
	history      recorder[operation]
	uploadCount  atomic.Int64
}

func newRequester(gateways []string, token string, authorities *x509.CertPool) *requester {
	transport := &http.Transport{
		MaxIdleConnsPerHost: 256, IdleConnTimeout: 30 * time.Second,
		TLSClientConfig: &tls.Config{RootCAs: authorities}, ForceAttemptHTTP2: true,
	}
	// Without keep-alives a socket's receive buffer is still small, so most of a body waits in the gateway.
	slowTransport := transport.Clone()
	slowTransport.DisableKeepAlives, slowTransport.HTTP2 = true, &http.HTTP2Config{MaxReceiveBufferPerStream: 256 << 10}
	return &requester{
		gateways: gateways, token: token,
		httpClient: &http.Client{Transport: transport, Timeout: requestTimeout},
		slowClient: &http.Client{Transport: slowTransport, Timeout: requestTimeout},
		// On a shared HTTP/2 connection, a viewer's segment would wait until this process has read the other clients' downloads.
		viewerClient: &http.Client{Transport: transport.Clone(), Timeout: requestTimeout},
	}
}

// responseParser receives a response whose status is 2xx, even if the body is incomplete.
type responseParser func(result *operation, header http.Header, body []byte)

func (r *requester) newRequest(method, url string, body io.Reader) *http.Request {
	request, err := http.NewRequest(method, url, body)
	if err != nil {
		panic(err)
	}
	request.Header.Set("Authorization", "Bearer "+r.token)
	return request
}

func (r *requester) send(next operation, method, target string, body []byte, parse responseParser) operation {
	origin := next.Gateway
	if r.proxy != "" && origin == r.gateways[0] && strings.HasPrefix(target, "/play/") {
		origin, next.IsProxied = r.proxy, true
	}
	return r.sendRequest(next, r.newRequest(method, origin+target, bytes.NewReader(body)), parse)
}

// sendRequest performs request and records it as next. parse may be nil.
func (r *requester) sendRequest(next operation, request *http.Request, parse responseParser) operation {
	if next.Length > 0 {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", next.First, next.First+next.Length-1))
	}
	if next.Condition == conditionAbsent {
		request.Header.Set("If-None-Match", "*")
	} else if next.Condition != "" {
		request.Header.Set("If-Match", `"`+next.Condition+`"`)
	}
	httpClient := r.httpClient
	if next.ReadDelay > 0 {
		httpClient = r.slowClient
	} else if next.Deadline != 0 {
		httpClient = r.viewerClient
	}
	next.Call = getTime()
	var body []byte
	response, err := httpClient.Do(request)
	if err == nil {
		time.Sleep(next.ReadDelay)
		body, err = io.ReadAll(response.Body)
		response.Body.Close()
		next.Status = response.StatusCode
	} else if failure, found := errors.AsType[*net.OpError](err); found && failure.Op == "dial" {
		next.IsUnsent = true
	}
	next.Return = getTime()
	if err != nil {
		next.Error, next.HasTransportError = err.Error(), true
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
		if len(names) > 0 && names[0] == "#0" { // A rebuilt record has node 0 for a file that is gone.
			digest.MissingHomes++
		} else if len(names) > 0 {
			homes[names[0]] = true
			digest.ExtraCopies += len(names) - 1
		}
	}
	digest.DistinctHomes = len(homes)
	return digest
}

func parseRecord(result *operation, body []byte) (record *api.Video) {
	if err := json.Unmarshal(body, &record); err != nil {
		result.Error = err.Error()
		return nil
	}
	result.Version, result.Records = record.Version, []recordDigest{digestRecord(record)}
	if record.Replaced != nil {
		result.ReplacedVersion = record.Replaced.Version
	}
	return record
}

// sendForRecord sends a request whose response is a record, which is nil after a failure.
func (r *requester) sendForRecord(next operation, method, query string, body []byte) (record *api.Video) {
	r.send(next, method, "/v1/videos/"+next.ID+query, body, func(result *operation, _ http.Header, body []byte) {
		record = parseRecord(result, body)
	})
	return record
}

// newContent returns a synthetic video that no other upload has.
func (r *requester) newContent(size, segmentBytes int) content {
	// An odd multiplier gives each of contentPoolBytes uploads its own offset.
	return content{Offset: int(r.uploadCount.Add(1) * 7_654_321 % contentPoolBytes), Size: size, SegmentBytes: segmentBytes}
}

func (c content) formatQuery() string {
	if c.File != "" {
		return ""
	}
	if c.IsPoster {
		return "?public=" + posterName
	}
	return fmt.Sprintf("?segment_bytes=%d", c.SegmentBytes)
}

func (r *requester) upload(gateway, id string, sent content) *api.Video {
	return r.sendForRecord(operation{Kind: kindUpload, ID: id, Gateway: gateway, Content: sent}, http.MethodPut, sent.formatQuery(), sent.getBytes())
}

// interruptUpload sends only the first sentBytes of an upload, which must have no effect.
func (r *requester) interruptUpload(gateway, id string, sent content, sentBytes int) {
	request := r.newRequest(http.MethodPut, gateway+"/v1/videos/"+id+sent.formatQuery(), newInterruptedBody(sent.getBytes()[:sentBytes]))
	request.ContentLength = int64(sent.Size)
	r.sendRequest(operation{Kind: kindUpload, ID: id, Gateway: gateway, Content: sent, IsInterrupted: true}, request, nil)
}

// delayReader is an empty reader whose read takes that long.
type delayReader time.Duration

func (d delayReader) Read([]byte) (int, error) {
	time.Sleep(time.Duration(d))
	return 0, io.EOF
}

func newInterruptedBody(data []byte) io.Reader {
	return io.MultiReader(bytes.NewReader(data), delayReader(300*time.Millisecond), iotest.ErrReader(errors.New("interrupted by the test")))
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

// stream is a started playback. Its paths are /play/ID/VERSION/TOKEN/….
type stream struct {
	id, version, playlistPath string
	segmentPaths              []string
}

func (s *stream) formatPath(resource string) string {
	return strings.Join(append(strings.Split(s.playlistPath, "/")[:5], resource), "/")
}

// startStream returns nil after a failure.
func (r *requester) startStream(gateway string, record *api.Video) (started *stream) {
	id, playbackPath := record.ID, record.PlaybackPath
	next := operation{Kind: kindStart, ID: id, Gateway: gateway, PathVersion: record.Version}
	r.send(next, http.MethodGet, playbackPath, nil, func(result *operation, _ http.Header, body []byte) {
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

// readSegment requests what selection's Index or Resource names, with its other request fields.
func (r *requester) readSegment(gateway string, s *stream, selection operation) operation {
	selection.Kind, selection.ID, selection.Gateway, selection.Version = kindSegment, s.id, gateway, s.version
	if selection.Resource == "" {
		return r.send(selection, http.MethodGet, s.segmentPaths[selection.Index], nil, hashBody)
	}
	return r.send(selection, http.MethodGet, s.formatPath(selection.Resource), nil, hashBody)
}
