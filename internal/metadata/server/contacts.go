package server

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/membership"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

const (
	surveyInterval = 500 * time.Millisecond
	// A process that has run for announcementDelay has heard from the running members, and keeps what they said for announcementLifetime.
	announcementDelay, announcementLifetime = max(2*surveyInterval, control.MinCatalogRestartTime), 10 * time.Second
	// contactsFile has the plannedContacts, so that a restarted member finds the shards that it does not hold.
	contactsFile = "contacts.json"
)

// plannedContacts is the part of the last plan that a member keeps.
type plannedContacts struct {
	Members      []credentials.Member `json:"members"`
	RemovedNames []string             `json:"removed_names"`
}

// contactList holds the members that a member knows besides those of its replicas and its identity.
type contactList struct {
	mutex       sync.Mutex
	planned     plannedContacts
	announced   []credentials.Member
	announcedAt time.Time
}

func (c *contactList) getPlanned() plannedContacts {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.planned
}

func (c *contactList) setPlanned(planned plannedContacts) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.planned = planned
}

func (c *contactList) receiveAnnouncement(_ context.Context, announcement *control.MemberAnnouncement) (*control.Empty, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.announced, c.announcedAt = credentials.MergeMembers(announcement.Members, c.announced), time.Now()
	return &control.Empty{}, nil
}

// listContacts omits the members of identity that have been removed.
func (c *contactList) listContacts(identity credentials.Identity) []credentials.Member {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.announcedAt) > announcementLifetime {
		c.announced = nil
	}
	listed := slices.DeleteFunc(slices.Clone(identity.Members), func(member credentials.Member) bool { return slices.Contains(c.planned.RemovedNames, member.Name) })
	return credentials.MergeMembers(c.planned.Members, listed, c.announced)
}

func (m *member) loadContacts() {
	var planned plannedContacts
	text, err := os.ReadFile(filepath.Join(m.config.DataDir, contactsFile))
	if err == nil {
		err = json.Unmarshal(text, &planned)
	}
	if err == nil {
		m.contacts.setPlanned(planned)
	} else if !errors.Is(err, fs.ErrNotExist) {
		m.node.Logger.Warn("ignoring "+contactsFile, "error", err)
	}
}

func (m *member) saveContacts(plan *membership.Plan) error {
	if saved := m.contacts.getPlanned(); slices.Equal(saved.Members, plan.Members) && slices.Equal(saved.RemovedNames, plan.RemovedNames) {
		return nil
	}
	planned := plannedContacts{plan.Members, plan.RemovedNames}
	if err := writeJSON(m.config.DataDir, ownerFile, newOwner(m.node.Credentials, m.config.Name, changedMembersFormatVersion)); err != nil {
		return err
	} else if err := writeJSON(m.config.DataDir, contactsFile, planned); err != nil {
		return err
	}
	m.contacts.setPlanned(planned)
	return nil
}

func (m *member) surveyMembers(ctx context.Context) *kv.Survey {
	survey := kv.NewSurvey(m.node.Credentials.Identity, kv.MemberStatus{MemberStatus: *m.getStatus(), Address: m.node.Address})
	survey.Extend(ctx, m.node.Client, nil)
	return survey
}

func (m *member) updateSurvey(ctx context.Context) {
	survey := m.surveyMembers(ctx)
	m.survey.Store(survey)
	m.layout.Store(survey.GetLayout())
	m.announceMembers(ctx, survey)
}

// announceMembers names the planned members to each one whose disk is empty or from before the plan. It may know no other that runs.
func (m *member) announceMembers(ctx context.Context, survey *kv.Survey) {
	ctx, cancel := context.WithTimeout(ctx, surveyInterval)
	defer cancel()
	planned := m.contacts.getPlanned().Members
	var calls sync.WaitGroup
	for _, status := range survey.Statuses {
		if status.Err == nil && len(credentials.MergeMembers(status.Contacts, planned)) > len(status.Contacts) {
			calls.Go(func() { // The next survey repeats a failed call.
				_, _ = control.AnnounceMembers.Call(ctx, m.node.Client, status.Address, &control.MemberAnnouncement{Members: planned})
			})
		}
	}
	calls.Wait()
}

func (m *member) getLayout(context.Context, *control.Empty) (*control.CatalogLayout, error) {
	if layout := m.layout.Load(); layout != nil {
		return layout, nil
	}
	return nil, errors.New("the member is starting")
}

// findMissingContact returns a member that may know a newer configuration than all voters of this one, or "". The disks
// may be from before a change if identity.json lists a member that they do not know, or if a voter has only just started.
func (r *replica) findMissingContact(configuration *control.ShardConfiguration, survey *kv.Survey) string {
	planned := r.member.contacts.getPlanned()
	for _, listed := range r.files.NewInitialConfiguration().Replicas {
		isKnown := configuration.FindReplica(listed.Name) != nil || slices.Contains(configuration.RemovedIDs, listed.ID) ||
			credentials.FindMember(planned.Members, listed.Name) >= 0 || slices.Contains(planned.RemovedNames, listed.Name)
		if !isKnown && survey.GetStatus(listed.Name).Err != nil {
			return listed.Name + ", which " + credentials.IdentityFile + " lists and the disks do not know"
		}
	}
	for _, voter := range configuration.ListVoters() {
		if survey.GetStatus(voter.Name).HasJustStarted && (r.getStatus().HasCommits || r.member.isReplacement) {
			return "the members that may know " + voter.Name
		}
	}
	return ""
}
