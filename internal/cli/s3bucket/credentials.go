package s3bucket

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// loadCredentials returns nil if no credentials are configured. The library's chain of providers
// would also make anonymous requests after a provider has failed.
func loadCredentials(usesInstanceRole bool) (*credentials.Credentials, error) {
	if usesInstanceRole {
		return retrieveCredentials("the instance role", &credentials.IAM{})
	}
	if keys, err := retrieveCredentials("AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY", &credentials.EnvAWS{}); keys != nil || err != nil {
		return keys, err
	}
	profile := os.Getenv("AWS_PROFILE")
	keys, err := retrieveCredentials(fmt.Sprintf("the AWS profile %q", cmp.Or(profile, "default")), &credentials.FileAWSCredentials{})
	if err != nil && profile == "" && isMissingProfile(errors.Unwrap(err)) {
		return nil, nil
	}
	return keys, err
}

func retrieveCredentials(origin string, provider credentials.Provider) (*credentials.Credentials, error) {
	keys := credentials.New(provider)
	value, err := keys.GetWithContext(nil)
	if exit, found := errors.AsType[*exec.ExitError](err); found {
		err = fmt.Errorf("credential_process: %w: %s", err, bytes.TrimSpace(exit.Stderr))
	} else if err == nil && (value.AccessKeyID == "") != (value.SecretAccessKey == "") {
		err = errors.New("only one of the access key ID and the secret key is set")
	}
	if err != nil {
		return nil, fmt.Errorf("load the S3 credentials from %s: %w", origin, err)
	} else if value.AccessKeyID == "" {
		return nil, nil
	}
	return keys, nil
}

// isMissingProfile recognizes a missing home directory, file or section. The first and last have no error type.
func isMissingProfile(err error) bool {
	if pathErr, found := errors.AsType[*fs.PathError](err); found {
		return pathErr.Op == "open" && errors.Is(err, fs.ErrNotExist) // A missing credential_process fails in fork/exec.
	}
	_, homeErr := os.UserHomeDir()
	return err.Error() == fmt.Sprint(homeErr) || err.Error() == `section "default" does not exist`
}
