package staging

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
)

func TestLogIDsSortLikeTheirRoots(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		root, key := rapid.StringMatching(`[a0_./-]{0,4}`).Draw(t, "root"), rapid.StringMatching(`[a0_./ ,+é-]{0,4}`).Draw(t, "key")
		id := formatLogID("a-b.c", root)
		require.NoError(t, video.ValidateStoredID(id))
		require.Equal(t, strings.Compare(root, key), strings.Compare(id, formatLogID("a-b.c", key)))
		bucket, parsed := parseLogID(id)
		require.Equal(t, []string{"a-b.c", root}, []string{bucket, parsed})
	})
}

func TestRulesMapKeysToVideos(t *testing.T) {
	longRule, longID := strings.Repeat("p", maxRuleLength-6)+"/{id}/", strings.Repeat("i", 128)
	bucket := &api.Bucket{Name: strings.Repeat("b", 63), BucketSettings: api.BucketSettings{Rules: []string{"vod/{id}/", "vod/{id}.mp4", longRule}}}
	require.NoError(t, validateRules(bucket.Rules))
	for key, expected := range map[string][2]string{
		"vod/ep1/a/b.ts": {"vod/ep1/", "ep1"}, "vod/ep1/x.mp4": {"vod/ep1/", "ep1"}, "vod/ep1.mp4": {"vod/ep1.mp4", "ep1"},
		"vod/ep 1/a.ts": {}, "vod/.mp4": {}, "vod//a": {}, "vod/ep1": {}, "other/ep1/a": {},
	} {
		found := findDirectory(bucket, key)
		require.Equal(t, expected, [2]string{found.root, found.videoID}, key)
	}
	longest := findDirectory(bucket, strings.Replace(longRule, idPlaceholder, longID, 1))
	require.Equal(t, longID, longest.videoID)
	require.NoError(t, video.ValidateStoredID(longest.getLogID()))

	for _, rules := range [][]string{{"vod/"}, {"{id}/{id}/"}, {"a{id}/"}, {"{id}/a/"}, {"../{id}/"}, {"{id}/", "vod/{id}.mp4"}, {"p" + longRule}} {
		require.Error(t, validateRules(rules), rules)
	}
}
