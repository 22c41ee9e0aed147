package kv

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

const statusTimeout = time.Second

// MemberStatus is the answer of one member, or the reason that there is none.
type MemberStatus struct {
	control.MemberStatus
	Address string
	Err     error
}

// GetMemberStatuses asks all members concurrently and returns their statuses in the order of identity.
func GetMemberStatuses(ctx context.Context, client *http.Client, identity credentials.Identity) []MemberStatus {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	statuses := make([]MemberStatus, len(identity.Members))
	var group sync.WaitGroup
	for index, member := range identity.Members {
		group.Go(func() {
			status, err := control.GetMemberStatus.Call(ctx, client, member.Address, &control.Empty{})
			if err == nil && (status.Name != member.Name || len(status.Shards) != identity.ShardCount) {
				err = fmt.Errorf("%s is member %q with %d shards, expected %q with %d", member.Address, status.Name, len(status.Shards), member.Name, identity.ShardCount)
			}
			if statuses[index].Name, statuses[index].Address, statuses[index].Err = member.Name, member.Address, err; err == nil {
				statuses[index].MemberStatus = *status
			}
		})
	}
	group.Wait()
	return statuses
}
