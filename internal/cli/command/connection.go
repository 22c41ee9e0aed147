// Package command has what all client commands share: the connection, output, progress and batches.
package command

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/sovira/vodstore/client"
)

// Connection holds the flags that every client command has.
type Connection struct {
	Gateway []string `placeholder:"URL" group:"Connection" help:"Gateway to use. With several, a failed request moves to the next. Default: those of the local cluster."`
	Token   string   `group:"Connection" help:"API token. Default: that of the local cluster."`
	Dir     string   `default:"vodstore-data" group:"Connection" help:"Directory of the local cluster. It overrides VODSTORE_GATEWAY."`
	JSON    bool     `help:"Print JSON."`
}

// AfterApply provides the *client.Client that the commands' Run methods take.
func (c *Connection) AfterApply(parsed *kong.Context) error {
	isExplicit := map[string]bool{}
	for _, element := range parsed.Path {
		if element.Flag != nil {
			isExplicit[element.Flag.Name] = true
		}
	}
	for name, value := range map[string]string{"gateway": strings.Join(c.Gateway, ""), "token": c.Token, "dir": c.Dir} {
		if isExplicit[name] && value == "" { // The default could be another cluster.
			return fmt.Errorf("--%s is empty", name)
		}
	}
	if isExplicit["dir"] && len(c.Gateway) > 0 && !c.hasLocalGateways() {
		if isExplicit["gateway"] {
			return fmt.Errorf("--gateway %s is not of the cluster in --dir %s: omit one of them", strings.Join(c.Gateway, ","), c.Dir)
		}
		if c.Gateway = nil; !isExplicit["token"] { // VODSTORE_TOKEN belongs to VODSTORE_GATEWAY.
			c.Token = ""
		}
	}
	return parsed.BindToProvider(c.connect)
}

func (c *Connection) hasLocalGateways() bool {
	local, err := loadLocalCluster(c.Dir)
	return err == nil && containsAll(local.Gateways, c.Gateway)
}

func (c *Connection) connect() (*client.Client, error) {
	config := client.Config{Gateways: c.Gateway, Token: c.Token}
	if len(c.Gateway) > 0 && c.Token != "" {
		return client.New(config)
	}
	local, err := loadLocalCluster(c.Dir)
	switch {
	case len(c.Gateway) > 0 && !c.hasLocalGateways():
		// The local cluster's token is never sent to another cluster.
		return nil, errors.New("--gateway needs --token or VODSTORE_TOKEN")
	case errors.Is(err, os.ErrNotExist) || (err == nil && !slices.ContainsFunc(local.Gateways, isListening)):
		return nil, fmt.Errorf("no cluster is running in %s: start one with `vodstore up`, or pass --dir, or --gateway and --token", c.Dir)
	case err != nil:
		return nil, err
	case len(c.Gateway) == 0:
		config.Gateways = local.Gateways
	}
	config.Token = cmp.Or(c.Token, local.Token)
	return client.New(config)
}

// isListening tells a stopped cluster, whose cluster.json remains, from one that is worth retries.
func isListening(gateway string) bool {
	connection, err := net.DialTimeout("tcp", strings.TrimPrefix(gateway, "http://"), time.Second)
	if err == nil {
		connection.Close()
	}
	return !errors.Is(err, syscall.ECONNREFUSED)
}

func containsAll(known, gateways []string) bool {
	return !slices.ContainsFunc(gateways, func(gateway string) bool { return !slices.Contains(known, strings.TrimRight(gateway, "/")) })
}
