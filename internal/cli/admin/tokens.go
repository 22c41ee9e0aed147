//go:build linux

package admin

import (
	"fmt"
	"os"

	"github.com/sovira/vodstore/internal/rpc/credentials"
)

type tokenCommand struct {
	Directory credentialsFlag    `embed:""`
	Add       addTokenCommand    `cmd:"" help:"Create a scoped token and print it."`
	Revoke    revokeTokenCommand `cmd:"" help:"Remove a scoped token."`
	List      listTokensCommand  `cmd:"" help:"List the names and scopes of the scoped tokens."`
}

// ProvideCredentials is called by the flag parser, for the Run methods of the subcommands.
func (c *tokenCommand) ProvideCredentials() (*credentials.Credentials, error) {
	return credentials.Load(c.Directory.Credentials)
}

func printCopyReminder(path string) {
	fmt.Fprintf(os.Stderr, "Updated %s. Copy it to every gateway.\n", path)
}

type addTokenCommand struct {
	Name   string   `arg:"" help:"Identifies the token in audit lines."`
	Scopes []string `name:"scope" required:"" help:"One or more of links, upload, download, delete, erase, operate and mirror."`
}

func (c *addTokenCommand) Run(loaded *credentials.Credentials) error {
	token, err := loaded.AddScopedToken(c.Name, c.Scopes)
	if err == nil {
		printCopyReminder(loaded.Path(credentials.ScopedTokensFile))
		fmt.Println(token)
	}
	return err
}

type revokeTokenCommand struct {
	Name string `arg:"" help:"Name of the token."`
}

func (c *revokeTokenCommand) Run(loaded *credentials.Credentials) error {
	err := loaded.RevokeScopedToken(c.Name)
	if err == nil {
		printCopyReminder(loaded.Path(credentials.ScopedTokensFile))
	}
	return err
}

type listTokensCommand struct{}

func (c *listTokensCommand) Run(loaded *credentials.Credentials) error {
	tokens, err := loaded.ReadScopedTokens()
	for _, token := range tokens {
		fmt.Printf("%s\t%v\n", token.Name, token.Scopes)
	}
	return err
}
