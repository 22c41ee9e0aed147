//go:build linux

package main

import (
	"fmt"
	"net"
	"strings"

	"github.com/sovira/vodstore/internal/metadata/membership"
	"github.com/sovira/vodstore/internal/metadata/server"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

type initCommand struct {
	Credentials    string   `required:"" type:"path" help:"Directory to create; copy it to every machine."`
	Metadata       []string `required:"" placeholder:"NAME=HOST:PORT" help:"The metadata members: 5 in production, 3 in a small cluster."`
	ExpectedVideos int64    `default:"1000000" help:"Catalog size from which the shard count is derived."`
}

const maxExpectedVideos = 1_000_000_000

func (c *initCommand) Run() error {
	if c.ExpectedVideos < 0 || c.ExpectedVideos > maxExpectedVideos {
		return fmt.Errorf("--expected-videos is %d, expected 0 to %d", c.ExpectedVideos, maxExpectedVideos)
	}
	shardCount := server.CountShards(c.ExpectedVideos)
	members, err := parseMembers("--metadata", c.Metadata, shardCount)
	if err != nil {
		return err
	}
	created, err := credentials.Create(c.Credentials, shardCount, members)
	if err != nil {
		return err
	}
	fmt.Printf("Created cluster %s with %d catalog shards in %s.\n", created.ClusterID, created.ShardCount, c.Credentials)
	fmt.Printf("Each metadata member uses its port and the next %d. The API token is in %s.\n", 2*created.ShardCount, created.Path(credentials.TokensFile))
	fmt.Println("Run `vodstore catalog init` once on each member and `vodstore storage format` for each disk, then start the nodes.")
	return nil
}

// parseMembers refuses the members that could not start.
func parseMembers(flag string, texts []string, shardCount int) ([]credentials.Member, error) {
	var members []credentials.Member
	for _, text := range texts {
		name, address, _ := strings.Cut(strings.TrimSpace(text), "=")
		if host, _, err := net.SplitHostPort(address); err != nil || host == "" || name == "" {
			return nil, fmt.Errorf("invalid %s %q: expected NAME=HOST:PORT", flag, text)
		} else if credentials.FindMember(members, name) >= 0 {
			return nil, fmt.Errorf("%s %q repeats a name", flag, text)
		}
		members = append(members, credentials.Member{Name: name, Address: address})
	}
	return members, membership.CheckAddresses(members, shardCount)
}
