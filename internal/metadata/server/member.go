// Package server is the metadata process. It hosts one member's replicas of the catalog shards on
// embedded etcd.
//
// Every commit is on a majority of its shard's voters, which change only through reconfigure.go. A member
// cannot tell an old disk from a current one, so it starts only through the procedure in startup.go.
package server

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/membership"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/fdlimit"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
	"github.com/sovira/vodstore/internal/rpc/node"
)

const (
	// videosPerShard is set by a replica's restart time and memory, not by the request rate.
	videosPerShard         = 2_500_000
	readinessCheckInterval = 50 * time.Millisecond
	forcedRecoveryDuration = 30 * time.Second
	minElectionTimeout     = 100 * time.Millisecond
	minCompactionInterval  = time.Second
)

// CountShards returns the shard count for a catalog of expectedVideos.
func CountShards(expectedVideos int64) int {
	return int(max(expectedVideos-1, 0)/videosPerShard) + 1
}

// maxControlDescriptorShare exceeds the share of the shards' clients, because the members also call each other on this port.
const maxControlDescriptorShare = 0.9

// Config holds the flags of a metadata member.
type Config struct {
	node.Config        `embed:""`
	DataDir            string        `required:"" type:"path" help:"Directory of this member's replicas. Keep it off the disks that hold fragments."`
	ElectionTimeout    time.Duration `default:"400ms" help:"A failed leader is replaced after 1 to 2 times this. Use the same value on all members, at least 10 round trips."`
	CompactionInterval time.Duration `default:"1h" help:"How often each shard discards old revisions."`
	Join               bool          `help:"Accept a --name that identity.json lacks, and wait for vodstore catalog members --add."`
}

// member is the state of the process.
type member struct {
	config         Config
	node           *node.Node
	replicas       []*replica
	peers          *peerProcesses
	store          *catalog.Catalog
	storageReports *storageReports
	// survey is at most a few seconds old, and nil before the first.
	survey    atomic.Pointer[kv.Survey]
	layout    atomic.Pointer[control.CatalogLayout] // of survey
	plan      atomic.Pointer[membership.Plan]       // the last that was read, or nil
	contacts  contactList
	startedAt time.Time // of the control port
	// copySlots limits the shards that this member copies at one time.
	copySlots *semaphore.Weighted
	// forcedUntil is the end of a forced recovery, in Unix nanoseconds.
	forcedUntil atomic.Int64
	diskProbe   diskProbe
	// isReplacement means that the data directory has replacementFile.
	isReplacement bool
}

// Run serves until ctx ends.
func Run(ctx context.Context, config Config) error {
	if config.ElectionTimeout < minElectionTimeout || config.CompactionInterval < minCompactionInterval {
		return fmt.Errorf("--election-timeout is %s and --compaction-interval is %s, expected at least %s and %s",
			config.ElectionTimeout, config.CompactionInterval, minElectionTimeout, minCompactionInterval)
	}
	// etcd's peer clients would use HTTPS_PROXY. net/http reads these variables once, at the first request.
	if err := os.Setenv("NO_PROXY", "*"); err != nil {
		return err
	}
	process, err := node.New(cluster.RoleMetadata, config.Config)
	if err != nil {
		return err
	}
	self := &member{config: config, node: process, copySlots: semaphore.NewWeighted(maxConcurrentCopies)}
	if err := checkMemberName(process.Credentials, config.Name); err != nil && !config.Join && !fileutil.Exist(filepath.Join(config.DataDir, ownerFile)) {
		return fmt.Errorf("%w; pass --join for a new member", err)
	}
	self.peers = &peerProcesses{node: process, processID: rand.Text()}
	lock, err := openDataDirectory(process.Credentials, config.Name, config.DataDir)
	if err != nil {
		return err
	}
	defer lock.Close()
	if len(findMissingReplicas(process.Credentials, config.Name, config.DataDir)) > 0 { // The member may copy a closed catalog.
		if err := markReplacement(process.Credentials, config.DataDir); err != nil {
			return err
		}
	}
	self.loadContacts()
	self.isReplacement = isReplacement(config.DataDir)
	if err := self.openReplicas(); err != nil {
		return err
	}
	control.GetMemberStatus.Handle(process.Mux, func(context.Context, *control.Empty) (*control.MemberStatus, error) {
		return self.getStatus(), nil
	})
	store, err := catalog.Open(process.Credentials)
	if err != nil {
		return err
	}
	defer store.Close()
	self.store, self.storageReports = store, newStorageReports(process.Credentials)
	store.ServeUsedShard(process.Mux)
	control.ReportLastCommits.Handle(process.Mux, self.storageReports.receiveReport)
	control.AnnounceRestart.Handle(process.Mux, self.receiveRestart)
	process.Listener = fdlimit.LimitListener(process.Listener, maxControlDescriptorShare, process.Logger)
	control.GetShardChecksum.Handle(process.Mux, self.getShardChecksum)
	control.AnnounceMembers.Handle(process.Mux, self.contacts.receiveAnnouncement)
	control.GetCatalogLayout.Handle(process.Mux, self.getLayout)
	control.ForceRecovery.Handle(process.Mux, self.forceRecovery)
	process.Mux.HandleFunc("GET "+snapshotPath+"{shard}", self.serveSnapshot)

	self.startedAt = time.Now()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return process.Serve(ctx) })
	go self.diskProbe.run(ctx, lock.File)
	for _, replica := range self.replicas {
		replica.registerMetrics()
		group.Go(func() error {
			if err := replica.run(ctx); err != nil {
				return fmt.Errorf("shard %d: %w", replica.shardIndex, err)
			}
			return nil
		})
	}
	group.Go(func() error {
		self.balanceLeaders(ctx)
		return nil
	})
	group.Go(func() error {
		wait.Repeat(ctx, surveyInterval, func() { self.updateSurvey(ctx) })
		return nil
	})
	group.Go(func() error {
		self.followPlan(ctx)
		return nil
	})
	wait.Repeat(ctx, readinessCheckInterval, func() { process.Ready.Store(self.getStatus().IsServing()) })
	return group.Wait()
}

func checkMemberName(identity *credentials.Credentials, name string) error {
	if credentials.FindMember(identity.Members, name) < 0 {
		return fmt.Errorf("--name is %q, expected one of the metadata members in %s: %v", name, identity.Path(credentials.IdentityFile), identity.Members)
	}
	return nil
}

func (m *member) openReplicas() error {
	m.replicas = make([]*replica, m.node.Credentials.ShardCount)
	var group errgroup.Group
	for index := range m.replicas {
		group.Go(func() (err error) {
			m.replicas[index], err = openReplica(m, index)
			return err
		})
	}
	return group.Wait()
}

func (m *member) getStatus() *control.MemberStatus {
	status := &control.MemberStatus{Name: m.config.Name, ProcessID: m.peers.processID, MemberAddresses: listMemberAddresses(m.node.Credentials.Members), IsDiskHung: m.diskProbe.isHung()}
	status.IsReplacement, status.HasJustStarted = m.isReplacement, time.Since(m.startedAt) < announcementDelay
	status.Contacts = m.contacts.listContacts(m.node.Credentials.Identity)
	for _, replica := range m.replicas {
		status.Shards = append(status.Shards, replica.getStatus())
	}
	return status
}
