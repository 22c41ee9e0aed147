package playback

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/forwarding"
	"github.com/sovira/vodstore/internal/gateway/signing"
	"github.com/sovira/vodstore/internal/gateway/takedown"
	"github.com/sovira/vodstore/internal/gateway/versions"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	// AuthorizationPath is where a caching proxy calls Authorize.
	AuthorizationPath = "/play-authorization"
	// OpenAuthorizationPath is for a response that the proxy has begun, which outlasts the expiry of its token.
	OpenAuthorizationPath = AuthorizationPath + "/open"
)

// balancerRetryHeader tells that a load balancer with affinity can move a start, and so its stream, to another gateway.
const balancerRetryHeader = "Vodstore-Balancer-Retry"

// IsAuthorization reports whether path is one of those of Authorize.
func IsAuthorization(path string) bool {
	return path == AuthorizationPath || path == OpenAuthorizationPath
}

const (
	// A gateway has lost metadata once its last poll of the removals has this age, which is below the 10 s of a
	// takedown. The ages differ by more than the polls' interval, so in an outage for all, no owner declines
	// a request whose sender has not noticed yet that it could not open the version itself.
	maxSenderPollAge, maxOwnerPollAge = 5 * time.Second, 7 * time.Second
	// forwardedLookupTimeout bounds the delay by an owner until then.
	forwardedLookupTimeout = time.Second
	homesCheckInterval     = 500 * time.Millisecond
	// senderLookupTimeout leaves time to ask the owner again within authorizationTimeout.
	senderLookupTimeout = 300 * time.Millisecond
	// relayedAuthorizationTimeout exceeds the half of authorizationTimeout within which a running owner answers.
	// The check of a silent owner's liveness takes 1 s or more, which would leave no time to open the version.
	relayedAuthorizationTimeout = 700 * time.Millisecond
)

// ServeForwarded answers a request that another gateway has received, and never forwards it again.
func (s *Server) ServeForwarded(writer http.ResponseWriter, request *http.Request) error {
	if IsAuthorization(request.URL.Path) {
		return s.authorize(writer, request, true)
	}
	return s.serve(writer, request, true)
}

// routeStart lets a gateway with more CPU time answer a start, if there is one.
func (s *Server) routeStart(writer http.ResponseWriter, request *http.Request, claims signing.Claims, now time.Time, isForwarded bool) (err error) {
	if isForwarded && s.isFull() {
		return forwarding.ErrDeclined
	} else if request.Header.Get(balancerRetryHeader) != "" && s.isFull() {
		return api.NewProblem(http.StatusMisdirectedRequest, "this gateway has no capacity for another stream: repeat the start on another one, or without the header %s", balancerRetryHeader)
	} else if s.Policy.Admission && request.Method == http.MethodGet && !isForwarded && s.Forwarder.IsTierOverloaded() {
		return s.refuseStart(writer.Header(), claims.ID, api.ResourceGatewayCPU)
	}
	var isRelayed bool
	if condition := s.getCondition(claims.ID, maxSenderPollAge); !isForwarded && request.Method == http.MethodGet && condition != forwarding.MetadataUnreachable {
		isRelayed, err = s.Forwarder.RelayStart(writer, request, condition)
	}
	if !isRelayed && err == nil {
		err = versions.RepeatAfterRemoval(func() error { return s.startStream(writer, request, claims, now, isForwarded) })
	}
	if refusal, isRefused := errors.AsType[forwarding.RefusalError](err); isRefused && !isForwarded {
		return s.refuseStart(writer.Header(), claims.ID, refusal.Resource)
	}
	return err
}

// routeToOwner reports whether this gateway is to serve a request of a running stream. If not, it
// has relayed the response of the stream's owner, or returns an error, which declines a forwarded request.
// lease receives the video order of a relayed response.
func (s *Server) routeToOwner(writer http.ResponseWriter, request *http.Request, claims signing.Claims, resourcePath string, lease *takedown.Lease, isForwarded bool) (isLocal bool, err error) {
	if isForwarded {
		err := s.Forwarder.Accept(writer, request, claims.StreamID, s.getCondition(claims.ID, maxOwnerPollAge))
		return err == nil, err
	}
	route, isRemote := s.Forwarder.RouteRequest(claims.StreamID)
	if !route.HasPeer() {
		return true, nil
	}
	version := s.Versions.FindOpen(claims.Version)
	if version == nil { // The owner may have missed a removal that has closed the version here.
		if s.Versions.Takedowns.CheckRemovals(claims.Reference) != nil {
			return true, nil // A lookup decides about a pending removal, and finds a mirror's later copy.
		} else if err := s.Versions.Takedowns.CheckMarkers(claims.Reference, takedown.UnknownCommitOrder); err != nil {
			return false, err
		}
	} else if !isRemote || s.isCachedForCrowd(version, resourcePath) {
		return true, nil
	}
	condition := s.getCondition(claims.ID, maxSenderPollAge)
	if condition == forwarding.MetadataUnreachable && version != nil {
		return true, nil // The owner might have to open it.
	}
	route.CheckVideoOrder = func(videoOrder uint64) error { // The owner's lookup may precede a restriction that this gateway knows.
		lease.CommitOrder = cmp.Or(videoOrder, takedown.UnknownCommitOrder)
		return s.Versions.Takedowns.CheckMarkers(claims.Reference, videoOrder)
	}
	firstAttempt := request
	if IsAuthorization(request.URL.Path) && condition != forwarding.MetadataUnreachable {
		ctx, cancel := context.WithTimeout(request.Context(), relayedAuthorizationTimeout)
		defer cancel()
		firstAttempt = request.WithContext(ctx)
	}
	if isRelayed := isRemote && s.Forwarder.Relay(writer, firstAttempt, route, condition); isRelayed || version != nil {
		return !isRelayed, nil
	}
	return s.openOrRelay(writer, request, claims.Reference, route)
}

// openOrRelay is routeToOwner for a version that is not open, and whose request no owner has answered. The polls show an
// outage only after maxSenderPollAge, and in it another gateway may be the only one that can serve the stream.
func (s *Server) openOrRelay(writer http.ResponseWriter, request *http.Request, reference video.Reference, route forwarding.Route) (isLocal bool, err error) {
	if _, err = s.Versions.OpenWithLookupTimeout(request.Context(), reference, time.Now(), senderLookupTimeout); !errors.Is(err, kv.ErrUnavailable) {
		return err == nil, err
	}
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	go func() { // The lookup may only be slow, and the other gateway paused.
		if _, err := s.Versions.OpenReference(ctx, reference, time.Now()); !errors.Is(err, kv.ErrUnavailable) {
			cancel()
		}
	}()
	return !s.Forwarder.RelayWithoutMetadata(ctx, writer, request, route), nil
}

func (s *Server) getCondition(videoID string, maxPollAge time.Duration) forwarding.Condition {
	switch {
	case !s.Versions.Takedowns.IsCurrent(videoID, maxPollAge):
		return forwarding.MetadataUnreachable
	case s.Cache.CountWaitingReads() > 0 || s.Sender.ExceedsMemoryLimit():
		return forwarding.Congested
	}
	return forwarding.Healthy
}

// openForwarded declines a request that its sender may serve sooner.
func (s *Server) openForwarded(ctx context.Context, reference video.Reference, now time.Time) (*versions.Version, error) {
	version, err := s.Versions.OpenWithLookupTimeout(ctx, reference, now, forwardedLookupTimeout)
	if err != nil {
		return nil, err
	}
	if s.isCutOffFromHomes(version.GetPlacement()) {
		return nil, forwarding.ErrDeclined
	}
	return version, nil
}

// cancelWhenCutOff declines a forwarded request whose own reads are the first to find the homes unreachable.
func (s *streamRequest) cancelWhenCutOff() (stop func()) {
	ctx, cancel := context.WithCancel(s.request.Context())
	s.request = s.request.WithContext(ctx)
	timer := time.AfterFunc(homesCheckInterval, func() {
		for !s.server.isCutOffFromHomes(s.version.GetPlacement()) && wait.Sleep(ctx, homesCheckInterval) {
		}
		cancel()
	})
	return func() {
		timer.Stop()
		cancel()
	}
}

// isRelayable reports whether the sender can hold a range of resource. A large segment has several slices.
func isRelayable(resource *hls.Resource, offset, length int64) bool {
	if findSliceEnd(resource, offset) >= offset+length {
		return true
	}
	first, last := resource.SelectRange(offset, 1), resource.SelectRange(offset+length-1, 1)
	return last.Kind == hls.KindSegment && first.Start == last.Start && length <= manifest.MaxObjectBytes
}

// isCachedForCrowd reports whether a resource is popular in this gateway's cache. The owner of the
// stream could then save nothing.
func (s *Server) isCachedForCrowd(version *versions.Version, resourcePath string) bool {
	resource, _ := hls.Locate(version.Layout.Manifest, resourcePath)
	return len(resource.Slices) == 1 && s.Cache.IsPopular(getObjectKey(version, resource.Slices[0].Object))
}
