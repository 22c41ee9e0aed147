package secrets

import "github.com/sovira/vodstore/api"

// FindS3Holder returns the owner of an S3 access key ID, and its secret.
func (s *Set) FindS3Holder(accessKeyID string) (holder TokenHolder, secretAccessKey string, found bool) {
	for _, tokens := range []map[string]TokenHolder{s.fullTokens, s.scopedTokens} {
		for digest, holder := range tokens {
			if id, secret := api.DeriveS3Keys(digest); id == accessKeyID {
				return holder, secret, true
			}
		}
	}
	return TokenHolder{}, "", false
}
