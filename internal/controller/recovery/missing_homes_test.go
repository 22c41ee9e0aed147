package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
)

func TestRebuiltRecordNamesNoCopyThatHasMovedToAnUnreadNode(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		record := f.uploadVideo("pilot", 1, 0)
		backup := f.writeBackup()
		f.moveFragment(record, 3, 13, true)
		record.Homes[3] = video.Copy{Fragment: 3}
		f.setDownNodes(13, 13)
		for _, restored := range [][]byte{nil, backup} {
			f.recoverCatalog(restored)
			require.Equal(f, record.Homes, f.requireCurrent(record).Homes)
		}
	})
}

func TestRecordKeepsTheMissingHomesWithoutWhichItIsUnreadable(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		record := f.uploadVideo("pilot", 1, 0)
		for _, home := range record.Homes[:video.ParityFragments+1] {
			f.nodes[home.Node].files.Delete(home.Key(record.Version))
		}
		f.recoverCatalog(f.writeBackup())
		require.Equal(f, record.Homes, f.requireCurrent(record).Homes)
	})
}
