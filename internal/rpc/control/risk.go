package control

import (
	"bytes"
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
)

// ListVideosAtRisk is called by gateways on the leading controller.
const ListVideosAtRisk Procedure[RiskRequest, api.RiskList] = "/vodstore.v1.Controller/ListVideosAtRisk"

// RiskRequest selects up to Limit versions that follow After.
type RiskRequest struct {
	After RiskKey
	Limit int
}

// RiskKey orders the versions at risk. The zero value precedes all of them.
type RiskKey struct {
	AvailableCount int
	Reference      video.Reference
}

// Compare orders keys by AvailableCount, ID and version.
func (k RiskKey) Compare(other RiskKey) int {
	if k.AvailableCount != other.AvailableCount { // cmp.Or would read every ID, which is a cache miss.
		return cmp.Compare(k.AvailableCount, other.AvailableCount)
	}
	return cmp.Or(strings.Compare(k.Reference.ID, other.Reference.ID), bytes.Compare(k.Reference.Version[:], other.Reference.Version[:]))
}

func (k RiskKey) String() string {
	return fmt.Sprintf("%d:%s:%s", k.AvailableCount, k.Reference.ID, k.Reference.Version)
}

// ParseRiskKey is the inverse of RiskKey.String. An empty text gives the zero value.
func ParseRiskKey(text string) (key RiskKey, err error) {
	if text == "" {
		return key, nil
	}
	count, reference, _ := strings.Cut(text, ":")
	id, version, _ := strings.Cut(reference, ":")
	key.Reference.ID = id
	if key.AvailableCount, err = strconv.Atoi(count); err == nil {
		key.Reference.Version, err = video.ParseVersion(version)
	}
	return key, err
}
