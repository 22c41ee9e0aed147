package main

import (
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/sovira/vodstore/internal/credentials"
	"github.com/sovira/vodstore/internal/metadata"
)

type initCommand struct {
	Credentials    string   `required:"" type:"path" help:"Directory to create; copy it to every machine."`
	Metadata       []string `required:"" placeholder:"NAME=HOST:PORT" help:"The metadata members: 5 in production, 3 in a small cluster."`
	ExpectedVideos int64    `default:"1000000" help:"Catalog size from which the shard count is derived."`
}

func (c *initCommand) Run() error {
	var members []credentials.Member
	for _, text := range c.Metadata {
		name, address, _ := strings.Cut(strings.TrimSpace(text), "=")
		if host, _, err := net.SplitHostPort(address); err != nil || host == "" || name == "" {
			return fmt.Errorf("invalid --metadata %q: expected NAME=HOST:PORT", text)
		}
		if slices.ContainsFunc(members, func(member credentials.Member) bool { return member.Name == name || member.Address == address }) {
			return fmt.Errorf("--metadata %q repeats a name or an address", text)
		}
		members = append(members, credentials.Member{Name: name, Address: address})
	}
	created, err := credentials.Create(c.Credentials, metadata.CountShards(c.ExpectedVideos), members)
	if err != nil {
		return err
	}
	fmt.Printf("Created cluster %s with %d catalog shards in %s.\n", created.ClusterID, created.ShardCount, c.Credentials)
	fmt.Printf("Each metadata member uses its port and the next %d. The API token is in %s.\n", 2*created.ShardCount, created.Path(credentials.TokensFile))
	fmt.Println("Run `vodstore catalog init` once on each member, then start the nodes.")
	return nil
}
