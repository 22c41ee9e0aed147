package api

import "time"

// BucketSettings is the body of PUT /v1/buckets/{bucket}.
type BucketSettings struct {
	// Rules map keys to video IDs, such as "vod/{id}/" for a prefix and "files/{id}.mp4" for a single file. They cannot be changed.
	Rules []string `json:"rules,omitempty"`
	// MaxStagedBytes bounds the uncommitted objects. 0 selects DefaultMaxStagedBytes.
	MaxStagedBytes int64 `json:"max_staged_bytes,omitempty"`
}

// GetRules returns the rules that apply. A bucket without rules of its own also accepts keys that match none.
func (s BucketSettings) GetRules() []string {
	if len(s.Rules) == 0 {
		return []string{"{id}/", "{id}.mp4"}
	}
	return s.Rules
}

// DefaultMaxStagedBytes is the default of BucketSettings.MaxStagedBytes.
const DefaultMaxStagedBytes = 10 << 40

// Bucket is a bucket of the S3 endpoint.
type Bucket struct {
	Name string `json:"name"`
	BucketSettings
	CreatedAt time.Time `json:"created_at"`
}

// BucketList is the response of GET /v1/buckets.
type BucketList struct {
	Buckets []Bucket `json:"buckets"`
}

// StagedPrefix describes what has been written under one prefix since its last commit.
type StagedPrefix struct {
	// Prefix and VideoID are empty for the keys that match no rule.
	Prefix  string `json:"prefix"`
	VideoID string `json:"video_id"`
	// ChangeCount counts written and deleted keys and lost writes, and UploadCount the incomplete multipart uploads.
	ChangeCount   int       `json:"change_count"`
	UploadCount   int       `json:"upload_count"`
	Size          int64     `json:"size"`
	LastWrittenAt time.Time `json:"last_written_at"`
}

// StagedPrefixList is the response of GET /v1/buckets/{bucket}/staged.
type StagedPrefixList struct {
	Prefixes []StagedPrefix `json:"prefixes"`
}

// CommitRequest is the body of POST /v1/buckets/{bucket}/commit.
type CommitRequest struct {
	Prefix string `json:"prefix"`
	// Entry and Public are the parameters of an upload. Without Public, the video keeps its public files.
	Entry  string   `json:"entry,omitempty"`
	Public []string `json:"public,omitempty"`
}
