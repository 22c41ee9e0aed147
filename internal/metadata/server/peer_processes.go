package server

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
	"github.com/sovira/vodstore/internal/rpc/node"
)

const processCheckTimeout = 2 * time.Second

// peerProcesses implements etcdadapter.PeerVerifier. A member is the process at its address in the present
// identity.json, which an operator edits before a replacement starts, and before the others restart.
type peerProcesses struct {
	node      *node.Node
	processID string
	confirmed []atomic.Pointer[peerProcess] // by member
	checks    singleflight.Group
}

type peerProcess struct{ id, address string }

func (p *peerProcesses) GetProcessID() string { return p.processID }

func (p *peerProcesses) HasMoved(memberIndex int) bool {
	confirmed := p.confirmed[memberIndex].Load()
	return confirmed != nil && confirmed.address != p.node.Credentials.Members[memberIndex].Address
}

func (p *peerProcesses) VerifyProcess(memberIndex int, processID string) error {
	if confirmed := p.confirmed[memberIndex].Load(); confirmed != nil && confirmed.id == processID {
		return nil
	}
	name := p.node.Credentials.Members[memberIndex].Name
	_, err, _ := p.checks.Do(name, func() (any, error) { return nil, p.confirmProcess(memberIndex) })
	if confirmed := p.confirmed[memberIndex].Load(); err == nil && confirmed.id != processID {
		err = fmt.Errorf("the sender is not the process at %s: stop the replaced %s", confirmed.address, name)
	}
	if err != nil {
		p.node.Logger.Warn("refused a Raft connection", "member", name, "error", err)
	}
	return err
}

func (p *peerProcesses) confirmProcess(memberIndex int) error {
	member := p.node.Credentials.Members[memberIndex]
	if confirmed := p.confirmed[memberIndex].Load(); confirmed != nil {
		member.Address = confirmed.address
	}
	if present, err := credentials.Load(p.node.Credentials.Directory); err == nil {
		if index, err := findMember(present, member.Name); err == nil {
			member = present.Members[index]
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), processCheckTimeout)
	defer cancel()
	status, err := control.GetMemberStatus.Call(ctx, p.node.Client, member.Address, &control.Empty{})
	if err != nil {
		return fmt.Errorf("its address in %s is %s: %w", credentials.IdentityFile, member.Address, err)
	}
	p.confirmed[memberIndex].Store(&peerProcess{id: status.ProcessID, address: member.Address})
	return nil
}
