package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

const (
	audioBytes = 64_000
	// replicaVideoCount is also the number of connections, each of which plays its own video.
	replicaVideoCount = 64
	// A connection moves to its next stream before it exceeds one viewer's rate, beyond which reads get no windows.
	streamsPerVideo, requestsPerStream = 64, 3 * segmentsPerVideo
)

// segmentSet is replicaVideoCount videos with segments of one size.
type segmentSet struct {
	name         string
	segmentBytes int
	objects      []object
	// streams has the streams of each video, whose paths replace those of objects. nginx has none.
	streams [][][]client.Segment
	// requestCounts continue across measurements, for each video.
	requestCounts *[replicaVideoCount]int
}

// measureReplicas compares reads of replicas and of fragments with nginx proxying nginx, with TLS on every hop.
func (h *harness) measureReplicas(ctx context.Context) error {
	sets := []segmentSet{{name: "2.5 MB", segmentBytes: largeBytes}, {name: "64 kB", segmentBytes: audioBytes}}
	if _, err := h.measureReadSource(ctx, sets, false); err != nil {
		return err
	}
	loaded, err := h.measureReadSource(ctx, sets, true)
	if err != nil {
		return err
	}
	return h.measureNginxProxy(ctx, loaded, sets)
}

func listEncryptedAudiences(loaded *credentials.Credentials) []audience {
	return []audience{{name: "HTTPS", tls: loaded.NewTLSConfig()}, {name: "HTTP/2", tls: loaded.NewTLSConfig(), http2: true}}
}

// measureReadSource runs the cluster once. Without usesReplicas it uploads the sets, and with it creates their replicas.
func (h *harness) measureReadSource(ctx context.Context, sets []segmentSet, usesReplicas bool) (*credentials.Credentials, error) {
	system, policy, prepare := "fragments", "full,no-admission,no-replicas", (*vodstore).putSets
	if usesReplicas {
		system, policy, prepare = "replicas", "full,no-admission", (*vodstore).createReplicas
	}
	environment := []string{"VODSTORE_CACHE_BYTES=0", "VODSTORE_POLICY=" + policy, "VODSTORE_ALLOW_INJECTION=true", "VODSTORE_EXTRA_COPY_FRACTION=1",
		// The storage caches hold a third of the video bytes, so that cyclic playback misses them.
		fmt.Sprint("VODSTORE_STORAGE_CACHE_BYTES=", replicaVideoCount*segmentsPerVideo*largeBytes/3/16)}
	running, err := h.startVodstore(ctx, 16, slices.Clone(environment)...)
	if err != nil {
		return nil, err
	}
	defer running.stop()
	if err := prepare(running, ctx, sets); err != nil {
		return nil, err
	}
	loaded, err := credentials.Load(running.CredentialsDirectory)
	if err != nil {
		return nil, err
	}
	// While the gateway that started the streams runs, every request would be forwarded to it.
	if err := syscall.Kill(running.listPIDs(cluster.RoleGateway)[0], syscall.SIGKILL); err != nil {
		return nil, err
	}
	syscall.Sync()
	for _, viewers := range listEncryptedAudiences(loaded) {
		if err := h.runWithNewGateway(ctx, running, viewers, slices.Clone(environment), func(origin string, _ int) error {
			return h.measureSets(ctx, system, origin, viewers, sets, readReplicaObjectCount)
		}); err != nil {
			return nil, err
		}
	}
	return loaded, nil
}

// putSets uploads the videos, and then emulates enough hard disks that they limit no measurement.
func (v *vodstore) putSets(ctx context.Context, sets []segmentSet) (err error) {
	for index := range sets {
		set := &sets[index]
		if set.objects, err = v.putSegments(ctx, replicaVideoCount*segmentsPerVideo, set.segmentBytes); err != nil {
			return err
		}
		set.streams, set.requestCounts = make([][][]client.Segment, replicaVideoCount), new([replicaVideoCount]int)
		if err := runConcurrently(replicaVideoCount, 8, func(videoIndex int) error {
			for range streamsPerVideo {
				segments, err := v.startStream(ctx, fmt.Sprintf("%d-%d", set.segmentBytes, videoIndex))
				if set.streams[videoIndex] = append(set.streams[videoIndex], segments); err != nil {
					return err
				}
			}
			return nil
		}); err != nil {
			return err
		}
	}
	for _, name := range v.ListNames(cluster.RoleStorage) {
		if err := v.client.SetInjection(ctx, name, api.Injection{Channels: 64, ShiftMS: 4, ExpMeanMS: 1, BytesPerSecond: 2e9}); err != nil {
			return err
		}
	}
	return v.measureSeeks(ctx, sets)
}

// measureSeeks gives the storage nodes the samples from which they decide to read windows.
func (v *vodstore) measureSeeks(ctx context.Context, sets []segmentSet) error {
	for _, set := range sets {
		if _, err := playInOrder(ctx, v.Gateways[0], audience{}, set, 3*warmup); err != nil {
			return err
		}
	}
	return nil
}

// createReplicas waits for a replica of every video.
func (v *vodstore) createReplicas(ctx context.Context, sets []segmentSet) error {
	if err := v.measureSeeks(ctx, sets); err != nil {
		return err
	}
	counts := api.ViewCounts{PeriodSeconds: 7 * 24 * 3600}
	for _, set := range sets {
		for index := range replicaVideoCount {
			counts.Views = append(counts.Views, api.VideoViews{ID: fmt.Sprintf("%d-%d", set.segmentBytes, index), Views: 1000})
		}
	}
	if err := v.client.LoadViewCounts(ctx, counts); err != nil {
		return err
	}
	return waitUntilSuccess(ctx, func() error {
		status, err := v.client.GetStatus(ctx)
		if err == nil && (!status.Replicas.Converged || status.Replicas.Count < int64(len(counts.Views))) {
			err = fmt.Errorf("replicas are %+v, expected at least %d", status.Replicas, len(counts.Views))
		}
		return err
	})
}

func readReplicaObjectCount(ctx context.Context) (float64, error) {
	text, err := sendRequest(ctx, http.MethodGet, "http://"+audienceMetricsAddress+"/metrics", nil)
	if err != nil {
		return 0, err
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(text))
	for name, family := range families {
		if strings.HasSuffix(name, "_replica_objects_total") {
			return family.Metric[0].Counter.GetValue(), nil
		}
	}
	return 0, errors.Join(err, errors.New("the gateway has no metric of replica objects"))
}

// measureSets records the cost of each set, and the share of the responses that countReplicaObjects attributes to replicas.
func (h *harness) measureSets(ctx context.Context, system, origin string, viewers audience, sets []segmentSet, countReplicaObjects func(context.Context) (float64, error)) error {
	for _, set := range sets {
		if _, err := playInOrder(ctx, origin, viewers, set, 2*warmup); err != nil {
			return err
		}
		countBefore, err := countReplicaObjects(ctx)
		if err != nil {
			return err
		}
		var responseCount float64
		cpuSeconds, wallSeconds, err := measureCPU(func() (err error) {
			responseCount, err = playInOrder(ctx, origin, viewers, set, h.Duration)
			return err
		})
		countAfter, countErr := countReplicaObjects(ctx)
		if err := errors.Join(err, countErr); err != nil {
			return err
		}
		h.add(system, set.name+", "+viewers.name+": CPU ms/GET, MB/s, % from replicas", "%.3f %.0f %.0f",
			1e3*cpuSeconds/responseCount, responseCount*float64(set.segmentBytes)/1e6/wallSeconds, 100*(countAfter-countBefore)/responseCount)
	}
	return nil
}

// playInOrder reads each video cyclically on its own connection, without pauses, and returns the number of responses.
func playInOrder(ctx context.Context, origin string, viewers audience, set segmentSet, duration time.Duration) (float64, error) {
	var responseCount atomic.Int64
	endsAt := time.Now().Add(duration)
	err := runConcurrently(replicaVideoCount, replicaVideoCount, func(videoIndex int) error {
		transport := &http.Transport{TLSClientConfig: viewers.tls.Clone(), ForceAttemptHTTP2: viewers.http2, HTTP2: browserSettings}
		defer transport.CloseIdleConnections()
		for position := &set.requestCounts[videoIndex]; time.Now().Before(endsAt); *position++ {
			segment := set.objects[videoIndex*segmentsPerVideo+*position%segmentsPerVideo]
			if set.streams != nil {
				segment.url = set.streams[videoIndex][*position/requestsPerStream%streamsPerVideo][*position%segmentsPerVideo].Path
			}
			response, err := openResponse(ctx, &http.Client{Transport: transport}, http.MethodGet, origin+segment.url, nil)
			if err != nil {
				return err
			}
			if err := errors.Join(segment.expected.compare(response, 256<<10), response.Close()); err != nil {
				return err
			}
			responseCount.Add(1)
		}
		return nil
	})
	return float64(responseCount.Load()), err
}
