package cli

import "fmt"

// CompletionCommand is `vodstore completion`. The scripts call the binary, which completes the
// line in COMP_LINE.
type CompletionCommand struct {
	Shell string `arg:"" enum:"bash,zsh,fish" help:"bash, zsh or fish."`
}

// Help returns the example of the command's help.
func (c *CompletionCommand) Help() string { return "Example:\n\n\tsource <(vodstore completion bash)" }

// Run prints the script.
func (c *CompletionCommand) Run() error {
	_, err := fmt.Println(map[string]string{
		"bash": "complete -o default -C vodstore vodstore",
		"zsh":  "autoload -U +X bashcompinit && bashcompinit\ncomplete -o default -C vodstore vodstore",
		"fish": "complete -c vodstore -a '(env COMP_LINE=(commandline -cp) vodstore)'",
	}[c.Shell])
	return err
}
