package credentials

import (
	"net/url"
	"os"

	"github.com/sovira/vodstore/internal/platform/fsync"
)

// A creation permit is a file that lets one `catalog init` of one metadata member take part in a new catalog.
// Without it, an empty data directory may stand for a lost catalog.

func (c *Credentials) getCreationPermitPath(memberName string) string {
	return c.Path("new-catalog-" + url.PathEscape(memberName))
}

// WriteCreationPermits writes the permits of all members.
func (c *Credentials) WriteCreationPermits() error {
	for _, member := range c.Members {
		if err := writeFile(c.getCreationPermitPath(member.Name), []byte(c.ClusterID+"\n")); err != nil {
			return err
		}
	}
	return nil
}

// ConsumeCreationPermit reports whether the member had a permit of this cluster, and has it no longer.
// One in a read-only directory could be used again, so it does not count.
func (c *Credentials) ConsumeCreationPermit(memberName string) bool {
	path := c.getCreationPermitPath(memberName)
	content, err := os.ReadFile(path)
	return err == nil && string(content) == c.ClusterID+"\n" && os.Remove(path) == nil && fsync.SyncDirectoryIfSupported(c.Directory) == nil
}
