package command

import (
	"cmp"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/rpc/credentials"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func loadLocalCluster(directory string) (client.Config, error) {
	local, err := localcluster.Load(directory)
	if err != nil {
		return client.Config{}, err
	}
	// The tokens file is newer than cluster.json after a rotation.
	tokens, _ := (&credentials.Credentials{Directory: local.CredentialsDirectory}).ReadSecrets(credentials.TokensFile)
	return client.Config{Gateways: local.Gateways, Token: cmp.Or(cmp.Or(tokens...), local.Token)}, nil
}
