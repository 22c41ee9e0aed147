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
	file, retireCondition := credentials.TokensFile, "every client uses the new token"
	if c.Secret == "signing-key" {
		file, retireCondition = credentials.SigningKeysFile, "the paths signed with the old key have expired"
	}
	secrets, err := loaded.RotateSecrets(file, credentials.RotationStep(c.Step))
	if err != nil {
		return err
	}
	printCopyReminder(loaded.Path(file))
	switch credentials.RotationStep(c.Step) {
	case credentials.StepAdd:
		fmt.Fprintf(os.Stderr, "Then run: vodstore credentials rotate %s promote\n", c.Secret)
		if file == credentials.TokensFile {
			fmt.Println(secrets[1])
		}
	case credentials.StepPromote:
		fmt.Fprintf(os.Stderr, "Once %s, run: vodstore credentials rotate %s retire\n", retireCondition, c.Secret)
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
