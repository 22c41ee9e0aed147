package credentials

import (
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"os/user"
	"strconv"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEditsByRootKeepTheOwner(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("changing a file's owner needs root")
	}
	const userID = 5001
	created, err := Create(t.TempDir(), 1, nil)
	require.NoError(t, err)
	for _, name := range []string{".", TokensFile, CertificateFile, IdentityFile} {
		require.NoError(t, os.Chown(created.Path(name), userID, userID))
	}
	_, err = created.RotateSecrets(TokensFile, StepAdd)
	require.NoError(t, err)
	_, err = created.AddScopedToken("website", []string{"links"})
	require.NoError(t, err)
	require.NoError(t, RenewCertificate(created.Directory))
	require.NoError(t, created.Save(created.Directory))
	for _, name := range []string{TokensFile, ScopedTokensFile, CertificateFile, IdentityFile} {
		info, err := os.Stat(created.Path(name))
		require.NoError(t, err)
		assert.EqualValues(t, userID, info.Sys().(*syscall.Stat_t).Uid, name)
	}
}

func TestConcurrentEditsLoseNoRevocation(t *testing.T) {
	const tokenCount = 16
	created, err := Create(t.TempDir(), 1, nil)
	require.NoError(t, err)
	var group sync.WaitGroup
	for index := range tokenCount {
		group.Go(func() {
			_, err := created.AddScopedToken(fmt.Sprint(index), []string{"delete"})
			assert.NoError(t, err)
			assert.NoError(t, created.RevokeScopedToken(fmt.Sprint(index)))
		})
	}
	group.Wait()
	tokens, err := created.ReadScopedTokens()
	require.NoError(t, err)
	require.Empty(t, tokens)
}

func TestUnreadableCertificateKeepsThePreviousOne(t *testing.T) {
	created, err := Create(t.TempDir(), 1, nil)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(created.Path(CertificateFile), 10))
	_, err = connectLocally(created.NewTLSConfig(), created.NewTLSConfig())
	require.NoError(t, err)
	require.Zero(t, created.GetCertificateExpiry(), "the alert must fire")
	_, err = Load(created.Directory)
	require.ErrorContains(t, err, "load node certificate")
}

func TestOwnerOutsideTheGroupEditsAFileUnlessTheGroupNeedsIt(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("changing a file's owner needs root")
	}
	const userID, groupID = 5001, 5002
	t.Chdir(t.TempDir()) // Only root can enter its parent.
	created, err := Create(".", 1, nil)
	require.NoError(t, err)
	for _, name := range []string{".", TokensFile, SigningKeysFile} {
		require.NoError(t, os.Chown(name, userID, groupID))
	}
	require.NoError(t, os.Chmod(TokensFile, 0o644))
	require.NoError(t, os.Chmod(SigningKeysFile, 0o640))
	require.NoError(t, syscall.Seteuid(userID))
	defer func() { require.NoError(t, syscall.Seteuid(0)) }()
	_, err = created.RotateSecrets(TokensFile, StepAdd)
	require.NoError(t, err)
	_, err = created.RotateSecrets(SigningKeysFile, StepAdd)
	require.ErrorContains(t, err, "keep the owner")
}

func TestRotationDoesNotReplaceTheRootGroup(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("changing a file's owner needs root")
	}
	const userID, primaryGroupID = 5001, 5002
	t.Chdir(t.TempDir()) // Only root can enter its parent.
	created, err := Create(".", 1, nil)
	require.NoError(t, err)
	for _, name := range []string{".", TokensFile} {
		require.NoError(t, os.Chown(name, userID, 0))
	}
	require.NoError(t, os.Chmod(TokensFile, 0o640))
	previousGroupIDs, err := syscall.Getgroups()
	require.NoError(t, err)
	if len(previousGroupIDs) > 0 {
		require.NoError(t, syscall.Setgroups(nil))
		defer func() { require.NoError(t, syscall.Setgroups(previousGroupIDs)) }()
	}
	defer func(groupID int) { require.NoError(t, syscall.Setegid(groupID)) }(os.Getegid())
	require.NoError(t, syscall.Setegid(primaryGroupID))
	require.NoError(t, syscall.Seteuid(userID))
	defer func() { require.NoError(t, syscall.Seteuid(0)) }()

	_, err = created.RotateSecrets(TokensFile, StepAdd)
	require.ErrorContains(t, err, "keep the owner")
	require.NoError(t, os.Chmod(TokensFile, 0o600))
	_, err = created.RotateSecrets(TokensFile, StepAdd)
	require.NoError(t, err)
}

func TestGroupMemberReplacesAFileOnlyIfItsOwnerCanStillReadIt(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("changing a file's owner needs root")
	}
	member, err := user.Lookup("daemon")
	if err != nil {
		t.Skip("the test needs the user daemon")
	}
	memberID, userErr := strconv.Atoi(member.Uid)
	groupID, groupErr := strconv.Atoi(member.Gid)
	require.NoError(t, errors.Join(userErr, groupErr))
	const nonMemberID, operatorID = 5001, 5002
	t.Chdir(t.TempDir()) // Only root can enter its parent.
	created, err := Create(".", 1, nil)
	require.NoError(t, err)
	for name, ownerID := range map[string]int{".": operatorID, TokensFile: nonMemberID, SigningKeysFile: memberID, IdentityFile: 0} {
		require.NoError(t, errors.Join(os.Chown(name, ownerID, groupID), os.Chmod(name, 0o750)))
	}
	defer func(groupID int) { require.NoError(t, syscall.Setegid(groupID)) }(os.Getegid())
	require.NoError(t, syscall.Setegid(groupID))
	require.NoError(t, syscall.Seteuid(operatorID))
	defer func() { require.NoError(t, syscall.Seteuid(0)) }()

	_, err = created.RotateSecrets(TokensFile, StepAdd)
	require.ErrorContains(t, err, "keep the owner")
	_, err = created.RotateSecrets(SigningKeysFile, StepAdd)
	require.NoError(t, err)
	require.NoError(t, created.Save("."))

	// The entries are user::rw-, user:5002:r--, group::--- or r--, mask::r-- and other::---.
	for groupPermissions, isAllowed := range map[string]bool{"00": false, "04": true} {
		acl, err := hex.DecodeString("02000000" + "01000600ffffffff" + "020004008a130000" + "0400" + groupPermissions + "00ffffffff" + "10000400ffffffff" + "20000000ffffffff")
		require.NoError(t, errors.Join(err, syscall.Seteuid(0), os.Chown(SigningKeysFile, memberID, groupID)))
		if err := syscall.Setxattr(SigningKeysFile, "system.posix_acl_access", acl, 0); err != nil {
			t.Skipf("the file system has no ACLs: %v", err)
		}
		require.NoError(t, syscall.Seteuid(operatorID))
		if err := writeFile(SigningKeysFile, nil); isAllowed {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "keep the owner")
		}
	}
}

func TestSecretFilesKeepTheACLOfTheTokensFile(t *testing.T) {
	created, err := Create(t.TempDir(), 1, nil)
	require.NoError(t, err)
	// The entries are user::rw-, user:5001:r--, group::---, mask::r-- and other::---.
	expected, err := hex.DecodeString("02000000" + "01000600ffffffff" + "0200040089130000" + "04000000ffffffff" + "10000400ffffffff" + "20000000ffffffff")
	require.NoError(t, err)
	const attribute = "system.posix_acl_access"
	if err := syscall.Setxattr(created.Path(TokensFile), attribute, expected, 0); err != nil {
		t.Skipf("the file system has no ACLs: %v", err)
	}
	_, err = created.AddScopedToken("website", []string{"links"})
	require.NoError(t, err)
	_, err = created.RotateSecrets(TokensFile, StepAdd)
	require.NoError(t, err)
	for _, name := range []string{TokensFile, ScopedTokensFile} {
		actual := make([]byte, len(expected))
		_, err := syscall.Getxattr(created.Path(name), attribute, actual)
		require.NoError(t, err, name)
		require.Equal(t, expected, actual, name)
	}
}

func TestFirstScopedTokenHasTheGroupOfTheTokensFile(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("changing a file's group needs root")
	}
	const groupID = 5001
	created, err := Create(t.TempDir(), 1, nil)
	require.NoError(t, err)
	require.NoError(t, errors.Join(os.Chown(created.Path(TokensFile), 0, groupID), os.Chmod(created.Path(TokensFile), 0o640)))
	defer syscall.Umask(syscall.Umask(0o077))
	_, err = created.AddScopedToken("website", []string{"links"})
	require.NoError(t, err)
	info, err := os.Stat(created.Path(ScopedTokensFile))
	require.NoError(t, err)
	require.EqualValues(t, 0o640, info.Mode())
	require.EqualValues(t, groupID, info.Sys().(*syscall.Stat_t).Gid)
}

func TestExternalEtcdIsRefusedWithTheMigrationSteps(t *testing.T) {
	created, err := Create(t.TempDir(), 1, nil)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(created.Path("external-etcd.json"), []byte("{}"), 0o600))
	_, err = Load(created.Directory)
	require.ErrorContains(t, err, "no longer supported")
	require.ErrorContains(t, err, "vodstore catalog restore")
}
