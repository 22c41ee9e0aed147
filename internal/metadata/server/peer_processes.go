package server

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
	"github.com/sovira/vodstore/internal/rpc/node"
)

const processCheckTimeout = 2 * time.Second

// peerProcesses implements etcdadapter.PeerVerifier. A member is the process at its address in the present
// identity.json, which an operator edits before a replacement starts, and before the others restart. If that
// lacks the member, it is the process at its address in the shard's configuration.
type peerProcesses struct {
	node      *node.Node
	processID string
	confirmed sync.Map // the peerProcess of each member's name
	checks    singleflight.Group
}

type peerProcess struct {
	id, address    string
	isFromIdentity bool
}

func (p *peerProcesses) GetProcessID() string { return p.processID }

func (p *peerProcesses) getConfirmed(name string) (confirmed peerProcess, exists bool) {
	stored, _ := p.confirmed.Load(name)
	confirmed, exists = stored.(peerProcess)
	return confirmed, exists
}

func (p *peerProcesses) HasMoved(member credentials.Member) bool {
	confirmed, exists := p.getConfirmed(member.Name)
	return exists && confirmed.isFromIdentity && confirmed.address != member.Address
}

func (p *peerProcesses) VerifyProcess(member credentials.Member, processID string) error {
	if confirmed, exists := p.getConfirmed(member.Name); exists && confirmed.id == processID {
		return nil
	}
	_, err, _ := p.checks.Do(member.Name, func() (any, error) { return nil, p.confirmProcess(member) })
	if confirmed, _ := p.getConfirmed(member.Name); err == nil && confirmed.id != processID {
		err = fmt.Errorf("the sender is not the process at %s: stop the replaced %s", confirmed.address, member.Name)
	}
	if err != nil {
		p.node.Logger.Warn("refused a Raft connection", "member", member.Name, "error", err)
	}
	return err
}

func (p *peerProcesses) confirmProcess(member credentials.Member) error {
	next := peerProcess{address: member.Address}
	if confirmed, _ := p.getConfirmed(member.Name); confirmed.isFromIdentity {
		next = confirmed
	}
	if present, err := credentials.Load(p.node.Credentials.Directory); err == nil && credentials.FindMember(present.Members, member.Name) >= 0 {
		next = peerProcess{address: present.ResolveMember(member).Address, isFromIdentity: true}
	}
	ctx, cancel := context.WithTimeout(context.Background(), processCheckTimeout)
	defer cancel()
	status, err := control.GetMemberStatus.Call(ctx, p.node.Client, next.address, &control.Empty{})
	if err != nil {
		return fmt.Errorf("its address is %s: %w", next.address, err)
	}
	next.id = status.ProcessID
	p.confirmed.Store(member.Name, next)
	return nil
}
