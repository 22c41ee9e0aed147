package server

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

const (
	surveyInterval = 500 * time.Millisecond
	// contactsFile has the members of the last plan, so that a restarted member finds the shards that it does not hold.
	contactsFile = "contacts.json"
)

func (m *member) loadContacts() {
	var members []credentials.Member
	text, err := os.ReadFile(filepath.Join(m.config.DataDir, contactsFile))
	if err == nil {
		err = json.Unmarshal(text, &members)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		m.node.Logger.Warn("ignoring "+contactsFile, "error", err)
		members = nil
	}
	m.plannedMembers.Store(&members)
}

func (m *member) saveContacts(members []credentials.Member) error {
	if slices.Equal(members, *m.plannedMembers.Load()) {
		return nil
	}
	if err := writeJSON(m.config.DataDir, ownerFile, newOwner(m.node.Credentials, m.config.Name, changedMembersFormatVersion)); err != nil {
		return err
	} else if err := writeJSON(m.config.DataDir, contactsFile, members); err != nil {
		return err
	}
	m.plannedMembers.Store(&members)
	return nil
}

// listContacts omits the members of the identity once there is a plan, because they may have been removed.
func (m *member) listContacts() []credentials.Member {
	if planned := *m.plannedMembers.Load(); len(planned) > 0 {
		return planned
	}
	return m.node.Credentials.Members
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
}

func (m *member) getLayout(context.Context, *control.Empty) (*control.CatalogLayout, error) {
	if layout := m.layout.Load(); layout != nil {
		return layout, nil
	}
	return nil, errors.New("the member is starting")
}
