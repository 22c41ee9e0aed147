package recovery_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
)

func TestPurgeDeletesAnUnknownFileWithAnUnreadableHeader(t *testing.T) {
	f := startFixture(t, 12)
	record := f.uploadVideo("pilot")
	original := f.listCopies(record)[0]
	info, err := os.Stat(original)
	require.NoError(t, err)
	unknownVersion := video.NewVersion().String()
	unknownPath := strings.Replace(original, record.Version, unknownVersion, 1)
	require.NoError(t, os.WriteFile(unknownPath, make([]byte, info.Size()), 0o600))

	require.Regexp(t, `\(unreadable\) +`+unknownVersion, f.RequireCatalogCommand(t, "ambiguous"))
	require.Equal(t, "Purged 1 versions.\n", f.RequireCatalogCommand(t, "purge", "--all"))
	f.waitUntil(func(t *assert.CollectT) { require.NoFileExists(t, unknownPath) })
	f.waitUntilRecovered(0)
}
