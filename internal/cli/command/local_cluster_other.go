//go:build !linux

package command

import (
	"errors"

	"github.com/sovira/vodstore/client"
)

func loadLocalCluster(string) (client.Config, error) {
	return client.Config{}, errors.New("pass --gateway and --token: a local cluster needs Linux")
}
