package main

import "github.com/sovira/vodstore/internal/cli"

func init() {
	register("upload", "Store a file, a packaged HLS directory or a directory of videos.", "Videos", &cli.UploadCommand{})
	register("download", "Fetch the uploaded bytes of a video.", "Videos", &cli.DownloadCommand{})
	register("list", "List videos.", "Videos", &cli.ListCommand{})
	register("info", "Show a video's URLs, servers, read probabilities and stall bounds.", "Videos", &cli.InfoCommand{})
	register("delete", "Delete videos.", "Videos", &cli.DeleteCommand{})
	register("premiere", "Announce a peak of demand for a video.", "Videos", &cli.PremiereCommand{})
	register("status", "Show load, playback quality, durability and repair progress.", "Operations", &cli.StatusCommand{})
	register("verify", "Check every stored block of some or all videos.", "Operations", &cli.VerifyCommand{})
	register("node", "List, drain and remove nodes.", "Operations", &cli.NodeCommand{})
	register("credentials", "Rotate secrets and renew certificates.", "Operations", &cli.CredentialsCommand{})
	register("completion", "Print the shell completion script.", "Operations", &cli.CompletionCommand{})
}
