//go:build linux

package admin

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/sovira/vodstore/internal/rpc/credentials"
)

// CredentialsCommand is `vodstore credentials`. It changes local files, which running processes
// reread; the operator copies them to the other machines.
type CredentialsCommand struct {
	Rotate rotateCommand `cmd:"" help:"Run one step of replacing the API token or the signing key."`
	Token  tokenCommand  `cmd:"" help:"Add, revoke and list API tokens with limited scopes."`
	Renew  renewCommand  `cmd:"" help:"Sign a new node certificate."`
}

type credentialsFlag struct {
	Credentials string `default:"vodstore-data/credentials" help:"Credentials directory."`
}

type rotateCommand struct {
	Secret    string          `arg:"" enum:"token,signing-key" help:"token or signing-key."`
	Step      string          `arg:"" enum:"add,promote,retire" help:"add accepts a new secret, promote makes it the current one, retire drops the other one."`
	Directory credentialsFlag `embed:""`
}

func (c *rotateCommand) Run() error {
	loaded, err := credentials.Load(c.Directory.Credentials)
	if err != nil {
		return err
	}
	file, namePrefix, retireCondition := credentials.TokensFile, "full:", "no client uses %s"
	if c.Secret == "signing-key" {
		file, namePrefix, retireCondition = credentials.SigningKeysFile, "key:", "the paths signed with %s have expired"
	}
	before, err := loaded.ReadSecrets(file)
	if err != nil {
		return err
	}
	secrets, err := loaded.RotateSecrets(file, credentials.RotationStep(c.Step))
	if err != nil {
		return err
	} else if len(secrets) == 1 {
		secrets = append(secrets, before[len(before)-1])
	}
	current, other := secrets[0], secrets[1]
	printCopyReminder(loaded.Path(file))
	// Neither secret is called new, because a repeated promote swaps them back.
	currentName, otherName := namePrefix+credentials.DigestToken(current)[:8], namePrefix+credentials.DigestToken(other)[:8]
	formatCommand := func(step credentials.RotationStep) string {
		return fmt.Sprintf("vodstore credentials rotate %s %s --credentials %s", c.Secret, step, c.Directory.Credentials)
	}
	switch credentials.RotationStep(c.Step) {
	case credentials.StepAdd:
		fmt.Fprintf(os.Stderr, "Added %s beside the current %s. Then run: %s\n", otherName, currentName, formatCommand(credentials.StepPromote))
		if file == credentials.TokensFile {
			fmt.Println(other)
		}
	case credentials.StepPromote:
		fmt.Fprintf(os.Stderr, "%s is now current instead of %s. Repeating this step swaps them back.\n", currentName, otherName)
		fmt.Fprintf(os.Stderr, "Once %s, drop it with: %s\n", fmt.Sprintf(retireCondition, otherName), formatCommand(credentials.StepRetire))
	case credentials.StepRetire:
		fmt.Fprintf(os.Stderr, "Dropped %s. %s remains.\n", otherName, currentName)
	}
	return nil
}

type renewCommand struct {
	Directory credentialsFlag `embed:""`
}

func (c *renewCommand) Run() error {
	if err := credentials.RenewCertificate(c.Directory.Credentials); err != nil {
		return err
	}
	fmt.Printf("Renewed %s. Copy it to every machine; no restart is needed.\n", filepath.Join(c.Directory.Credentials, credentials.CertificateFile))
	return nil
}
