package server

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"

	"github.com/google/renameio/v2"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"github.com/sovira/vodstore/internal/metadata/etcdadapter"
	"github.com/sovira/vodstore/internal/platform/fsync"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

const (
	ownerFile = "member.json"
	// A directory gets changedMembersFormatVersion with the first plan, so that a release with fixed members refuses it.
	ownerFormatVersion, changedMembersFormatVersion = 1, 2
	lockFile                                        = "member.lock"
	// replacementFile means that the directory may replace a lost one, so that an empty catalog stays closed.
	replacementFile = "replacement"
)

// directoryOwner is the content of ownerFile. It omits addresses, which may change.
type directoryOwner struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	Name          string `json:"name"`
	ShardCount    int    `json:"shard_count"`
	// MemberNames are for v0.7.0, which requires those of identity.json. The databases have the present members.
	MemberNames []string `json:"member_names"`
}

func newOwner(identity *credentials.Credentials, name string, formatVersion int) directoryOwner {
	owner := directoryOwner{FormatVersion: formatVersion, ClusterID: identity.ClusterID, Name: name, ShardCount: identity.ShardCount}
	for _, member := range identity.Members {
		owner.MemberNames = append(owner.MemberNames, member.Name)
	}
	return owner
}

// Initialize prepares the data directory of one member, and keeps existing replicas. In a running cluster it is
// harmless: the new replicas are treated like an old disk.
// It refuses a directory that has seen a change of members. isNew means that the member has used its creation permit,
// now or before, and so keeps no empty catalog closed. isRestore discards the permit.
func Initialize(identity *credentials.Credentials, name, dataDirectory string, isRestore bool) (isNew bool, err error) {
	if err := checkMemberName(identity, name); err != nil {
		return false, err
	}
	lock, err := openDataDirectory(identity, name, dataDirectory)
	if err != nil {
		return false, err
	}
	defer lock.Close()
	if fileutil.Exist(filepath.Join(dataDirectory, contactsFile)) { // A shard that it lacks is on other members.
		return false, fmt.Errorf("data directory %s belongs to a catalog whose members have been changed, expected an empty one: start the member without `catalog init`", dataDirectory)
	}
	missing := findMissingReplicas(identity, name, dataDirectory)
	if len(missing) > 0 || isRestore {
		err = markReplacement(identity, dataDirectory)
	}
	if err != nil {
		return false, err
	}
	for _, files := range missing {
		if err := files.Install(nil, 0, files.NewInitialConfiguration()); err != nil {
			return false, fmt.Errorf("initialize %s: %w", files.Directory, err)
		}
	}
	if identity.ConsumeCreationPermit(name) && !isRestore && isReplacement(dataDirectory) {
		err = errors.Join(os.Remove(filepath.Join(dataDirectory, replacementFile)), fsync.SyncPaths(dataDirectory))
	}
	return !isReplacement(dataDirectory), err
}

func findMissingReplicas(identity *credentials.Credentials, name, dataDirectory string) (missing []*etcdadapter.Files) {
	for shardIndex := range identity.ShardCount {
		if files := etcdadapter.NewFiles(identity.Identity, name, shardIndex, dataDirectory); !fileutil.Exist(files.Directory) {
			missing = append(missing, files)
		}
	}
	return missing
}

func isReplacement(dataDirectory string) bool {
	return fileutil.Exist(filepath.Join(dataDirectory, replacementFile))
}

func markReplacement(identity *credentials.Credentials, dataDirectory string) error {
	if err := renameio.WriteFile(filepath.Join(dataDirectory, replacementFile), []byte(identity.ClusterID+"\n"), 0o600, renameio.WithTempDir(dataDirectory)); err != nil {
		return err
	}
	return fsync.SyncPaths(dataDirectory)
}

// openDataDirectory locks a directory that is empty or belongs to this member, and claims it.
func openDataDirectory(identity *credentials.Credentials, name, directory string) (*fileutil.LockedFile, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	if err := claimDirectory(directory, newOwner(identity, name, ownerFormatVersion)); err != nil {
		return nil, fmt.Errorf("data directory %s: %w", directory, err)
	}
	lock, err := fileutil.TryLockFile(filepath.Join(directory, lockFile), os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, fmt.Errorf("data directory %s is in use by another process: %w", directory, err)
	}
	return lock, nil
}

func claimDirectory(directory string, expected directoryOwner) error {
	path := filepath.Join(directory, ownerFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return claimEmptyDirectory(directory, expected)
	}
	if err != nil {
		return err
	}
	var owner directoryOwner
	if err := json.Unmarshal(text, &owner); err != nil {
		return fmt.Errorf("parse %s: %w", ownerFile, err)
	}
	if owner.FormatVersion == changedMembersFormatVersion {
		expected.FormatVersion = owner.FormatVersion
	}
	if owner.MemberNames = expected.MemberNames; !reflect.DeepEqual(owner, expected) {
		return fmt.Errorf("it belongs to %+v, expected %+v", owner, expected)
	}
	return nil
}

func claimEmptyDirectory(directory string, owner directoryOwner) error {
	names, err := fileutil.ReadDir(directory)
	if err != nil {
		return err
	}
	// A hidden file may be the temporary file of an interrupted earlier call.
	names = slices.DeleteFunc(names, func(name string) bool { return name == "lost+found" || name[0] == '.' })
	if len(names) > 0 {
		return fmt.Errorf("it contains %q but no %s, expected an empty directory or that of this metadata member", names[0], ownerFile)
	}
	if err := writeJSON(directory, ownerFile, owner); err != nil {
		return err
	}
	return fsync.SyncPaths(filepath.Dir(directory))
}

// writeJSON replaces a file of directory atomically and durably.
func writeJSON(directory, name string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	if err := renameio.WriteFile(filepath.Join(directory, name), append(text, '\n'), 0o600, renameio.WithTempDir(directory)); err != nil {
		return err
	}
	return fsync.SyncPaths(directory)
}
