package operations_test

import (
	"testing"

	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func TestImportOmitsAVideoOnlyIfADeletedPackageMayHaveContainedIt(t *testing.T) {
	f := startFixture(t, localcluster.Config{StorageNodes: 12, Gateways: 1})
	bucket := f.startBucket(t, "", nil)
	bucket.putObject("library/course/lesson1.m3u8", []byte(formatMediaPlaylist("", "lesson1.mp4")))
	bucket.putObject("library/course/lesson1.mp4", generateClip(1))
	bucket.runImport(0, "1 uploaded")
	f.requireSuccess(t, "delete", "course")
	bucket.putObject("library/course/lesson2.mp4", generateClip(2))
	bucket.runImport(0, "1 uploaded, 0 already stored, 0 failed; 1 omitted")

	// Without its receipt, the package may have been imported by v0.6.0.
	bucket.workDirectory = t.TempDir()
	bucket.putObject("library/course/lesson3.mp4", generateClip(3))
	bucket.runImport(0, "0 uploaded, 1 already stored, 0 failed; 2 omitted")
}
