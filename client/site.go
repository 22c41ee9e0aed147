package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/sovira/vodstore/api"
)

const (
	// takedownProbeTimeout is that of the calls through which a takedown must reach a standby within 10 s.
	takedownProbeTimeout, transferProbeTimeout = 3 * time.Second, 10 * time.Second
	gatewayAvoidanceDuration                   = time.Minute
)

// GetSite returns the cluster's role and, if withMirrors is set, the progress of its mirrors.
func (c *Client) GetSite(ctx context.Context, withMirrors bool) (site *api.Site, err error) {
	path := "/v1/site"
	if withMirrors {
		path += "?with_mirrors=true"
	}
	err = c.callJSON(ctx, request{method: http.MethodGet, path: path, probeTimeout: takedownProbeTimeout}, nil, &site)
	return site, err
}

// PromoteSite makes a standby the primary. HasStatus(err, 409) means that its role has changed since revision.
func (c *Client) PromoteSite(ctx context.Context, revision int64) (site *api.Site, err error) {
	err = c.callJSON(ctx, request{method: http.MethodPost, path: "/v1/site/promote", hasNoEffect: true}, map[string]int64{"revision": revision}, &site)
	return site, err
}

// DemoteSite makes the cluster a standby, or changes the settings of one.
func (c *Client) DemoteSite(ctx context.Context, update api.StandbyUpdate) (site *api.Site, err error) {
	err = c.callJSON(ctx, request{method: http.MethodPost, path: "/v1/site/demote", hasNoEffect: true}, update, &site)
	return site, err
}

// ForgetStandby removes the progress of the mirror to another cluster, which health then no longer expects.
func (c *Client) ForgetStandby(ctx context.Context, clusterID string) error {
	return c.callJSON(ctx, request{method: http.MethodDelete, path: "/v1/mirror/progress?target=" + url.QueryEscape(clusterID), hasNoEffect: true}, nil, nil)
}

// WaitUntilMirrored returns once another site has every write of a video that was acknowledged before the call, or a later one.
func (c *Client) WaitUntilMirrored(ctx context.Context, id string) error {
	for state := (api.MirrorState{}); !state.IsMirrored; {
		if err := c.callVideo(ctx, id, request{method: http.MethodGet, path: "/mirror?" + buildQuery(map[string]string{"cursor": state.Cursor}).Encode()}, nil, &state); err != nil {
			return err
		}
	}
	return nil
}

// The remaining calls are those of `vodstore mirror`.

// PutMirrorProgress stores a checkpoint.
func (c *Client) PutMirrorProgress(ctx context.Context, progress *api.MirrorProgress) error {
	return c.callJSON(ctx, request{method: http.MethodPut, path: "/v1/mirror/progress", hasNoEffect: true, probeTimeout: takedownProbeTimeout}, progress, nil)
}

// ListDeletedIDs returns up to limit IDs. after is empty, or the NextAfter of the previous page.
func (c *Client) ListDeletedIDs(ctx context.Context, after string, limit int) (list *api.DeletedIDList, err error) {
	query := buildQuery(map[string]string{"after": after, "limit": strconv.Itoa(limit)})
	err = c.callJSON(ctx, request{method: http.MethodGet, path: "/v1/mirror/deleted-ids?" + query.Encode()}, nil, &list)
	return list, err
}

// GetSnapshots takes up to api.MaxSnapshotCount IDs.
func (c *Client) GetSnapshots(ctx context.Context, ids []string) (*api.SnapshotList, error) {
	return c.GetLimitedSnapshots(ctx, ids, "")
}

// GetLimitedSnapshots is GetSnapshots with a bounded size. patternsFrom is api.PatternsFromStart, the PatternsFrom of a result, or empty for no bound.
func (c *Client) GetLimitedSnapshots(ctx context.Context, ids []string, patternsFrom string) (list *api.SnapshotList, err error) {
	query := buildQuery(map[string]string{"patterns_from": patternsFrom})
	query["id"] = ids
	err = c.callJSON(ctx, request{method: http.MethodGet, path: "/v1/mirror/snapshots?" + query.Encode(), probeTimeout: takedownProbeTimeout}, nil, &list)
	return list, err
}

// ApplySnapshots sends another site's snapshots.
func (c *Client) ApplySnapshots(ctx context.Context, list *api.SnapshotList) ([]api.SnapshotResult, error) {
	var results api.SnapshotResultList
	err := c.callJSON(ctx, request{method: http.MethodPost, path: "/v1/mirror/snapshots", hasNoEffect: true, probeTimeout: takedownProbeTimeout}, list, &results)
	return results.Results, err
}

// OpenStoredVersion returns the stored form of a version, which the caller closes. It makes one attempt, like PutStoredVersion.
func (c *Client) OpenStoredVersion(ctx context.Context, gatewayNumber int, id, version string) (io.ReadCloser, error) {
	call := request{method: http.MethodGet, path: "/v1/mirror/videos/" + id + "?version=" + version, needsOwnConnection: true, probeTimeout: transferProbeTimeout}
	gateway := c.selectTransferGateway(gatewayNumber)
	response, err := c.send(ctx, gateway, call)
	if c.recordTransferResult(gateway, err); err != nil {
		return nil, err
	}
	return response.Body, nil
}

// PutStoredVersion sends the result of OpenStoredVersion, followed by an api.SnapshotList of the video. size is -1 if it is unknown.
// It makes one attempt, to a gateway that gatewayNumber selects.
func (c *Client) PutStoredVersion(ctx context.Context, gatewayNumber int, id string, body io.Reader, size int64) (result api.SnapshotResult, err error) {
	call := request{method: http.MethodPut, path: "/v1/mirror/videos/" + id, body: body, size: size, hasNoEffect: true, needsOwnConnection: true, probeTimeout: transferProbeTimeout}
	gateway := c.selectTransferGateway(gatewayNumber)
	err = c.sendAndDecode(ctx, gateway, call, &result)
	c.recordTransferResult(gateway, err)
	return result, err
}

// selectTransferGateway returns that of gatewayNumber modulo the count of those that were not recently unreachable.
func (c *Client) selectTransferGateway(gatewayNumber int) string {
	gateways := slices.DeleteFunc(slices.Clone(c.config.Gateways), func(gateway string) bool {
		stored, _ := c.unreachableAt.Load(gateway)
		failedAt, _ := stored.(time.Time)
		return time.Since(failedAt) < gatewayAvoidanceDuration
	})
	if len(gateways) == 0 {
		gateways = c.config.Gateways
	}
	return gateways[gatewayNumber%len(gateways)]
}

func (c *Client) recordTransferResult(gateway string, err error) {
	if errors.Is(err, ErrUnreachable) {
		c.unreachableAt.Store(gateway, time.Now())
	}
}
