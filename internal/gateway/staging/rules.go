package staging

import (
	"net/http"
	"regexp"
	"strings"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
)

const (
	idPlaceholder = "{id}"
	// With the longest bucket name and video ID, maxRuleLength keeps a log's ID within 255 characters.
	maxRuleLength = 64
	maxRuleCount  = 32
)

var (
	rulePattern       = regexp.MustCompile(`^([\w-][\w.-]*/)*\{id\}(/|[\w.-]*)$`)
	bucketNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]$`)
)

// directory is the keys that share one log: those of one video, or those of a bucket that match no rule.
type directory struct {
	bucket string
	// root is the common prefix of the keys, or the key of a single file. Like videoID, it is empty without a rule.
	root, videoID string
}

func (d directory) isSingleFile() bool { return d.root != "" && !strings.HasSuffix(d.root, "/") }

func (d directory) getLogID() string { return formatLogID(d.bucket, d.root) }

// formatLogID preserves the order of keys. It is a stored format for a root, and a bound of a range for any other key.
func formatLogID(bucket, key string) string {
	id := []byte(video.StagingPrefix + bucket + ",")
	for _, character := range []byte(key) {
		if character < '-' {
			return string(append(id, '+'))
		} else if character <= '/' { // A catalog key cannot have a slash within an ID.
			character--
		}
		id = append(id, character)
	}
	return string(id)
}

// parseLogID is the inverse of formatLogID.
func parseLogID(id string) (bucket, root string) {
	bucket, root, _ = strings.Cut(strings.TrimPrefix(id, video.StagingPrefix), ",")
	return bucket, strings.NewReplacer(",", "-", "-", ".", ".", "/").Replace(root)
}

// findDirectory applies the first rule that yields a valid video ID.
func findDirectory(bucket *api.Bucket, key string) directory {
	for _, rule := range bucket.GetRules() {
		prefix, suffix, _ := strings.Cut(rule, idPlaceholder)
		rest, hasPrefix := strings.CutPrefix(key, prefix)
		id, hasSuffix := strings.CutSuffix(rest, suffix)
		if suffix == "/" {
			id, _, hasSuffix = strings.Cut(rest, "/")
		}
		if hasPrefix && hasSuffix && video.ValidateID(id) == nil {
			return directory{bucket: bucket.Name, root: prefix + id + suffix, videoID: id}
		}
	}
	return directory{bucket: bucket.Name}
}

// findWritableDirectory refuses a key that could never become part of a video. Some clients store empty objects for directories.
func findWritableDirectory(bucket *api.Bucket, key string) (directory, error) {
	found := findDirectory(bucket, key)
	if found.root == "" && len(bucket.Rules) > 0 && !strings.HasSuffix(key, "/") {
		return found, api.NewProblem(http.StatusBadRequest, "key %.200q matches none of the rules %q of bucket %q, where {id} is 1 to 128 characters of A-Z a-z 0-9 . _ - starting with a letter or digit", key, bucket.Rules, bucket.Name)
	}
	return found, nil
}

// validateRules ensures that no root lies within another, so that a listing can visit directories in the order of their roots.
func validateRules(rules []string) error {
	if len(rules) > maxRuleCount {
		return api.NewProblem(http.StatusBadRequest, "the bucket has %d rules, expected at most %d", len(rules), maxRuleCount)
	}
	for _, rule := range rules {
		if len(rule) > maxRuleLength || !rulePattern.MatchString(rule) {
			return api.NewProblem(http.StatusBadRequest, "rule %.80q is invalid, expected a form such as vod/{id}/ or files/{id}.mp4, in at most %d characters of A-Z a-z 0-9 . _ - /", rule, maxRuleLength)
		}
		for _, other := range rules {
			if prefix, isPrefixRule := strings.CutSuffix(rule, idPlaceholder+"/"); isPrefixRule && strings.HasPrefix(other, prefix) && !strings.HasPrefix(other, prefix+idPlaceholder) {
				return api.NewProblem(http.StatusBadRequest, "the keys of rule %.80q also match rule %q", other, rule)
			}
		}
	}
	return nil
}
