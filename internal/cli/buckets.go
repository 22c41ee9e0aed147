package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/command"
	"github.com/sovira/vodstore/internal/platform/bytesize"
)

// BucketCommand is `vodstore bucket`.
type BucketCommand struct {
	Create  createBucketCommand  `cmd:"" help:"Create a bucket, or change its quota."`
	List    listBucketsCommand   `cmd:"" help:"List the buckets and their rules."`
	Delete  deleteBucketCommand  `cmd:"" help:"Delete an empty bucket."`
	Keys    bucketKeysCommand    `cmd:"" help:"Print the S3 credentials of an API token."`
	Staged  listStagedCommand    `cmd:"" help:"List the prefixes with uncommitted changes."`
	Discard discardStagedCommand `cmd:"" help:"Destroy the uncommitted changes of a prefix."`
}

type createBucketCommand struct {
	Name               string        `arg:"" help:"Name of the bucket."`
	VideoPrefix        []string      `env:"-" placeholder:"RULE" help:"The objects under such a prefix form a video once they are committed: 'vod/{id}/'."`
	VideoFile          []string      `env:"-" placeholder:"RULE" help:"An object with such a key becomes a video at once: 'files/{id}.mp4'."`
	MaxStagedBytes     bytesize.Size `help:"Writes are refused while the uncommitted objects exceed this (default: 10TiB)."`
	command.Connection `embed:""`
}

// Validate is called by the flag parser.
func (c *createBucketCommand) Validate() error {
	for index, rule := range slices.Concat(c.VideoPrefix, c.VideoFile) {
		if strings.HasSuffix(rule, "/") != (index < len(c.VideoPrefix)) {
			return fmt.Errorf("rule %q is invalid: a --video-prefix ends with a slash, and a --video-file does not", rule)
		}
	}
	return nil
}

func (c *createBucketCommand) Run(ctx context.Context, connection *client.Client) error {
	bucket, err := connection.PutBucket(ctx, c.Name, api.BucketSettings{Rules: slices.Concat(c.VideoPrefix, c.VideoFile), MaxStagedBytes: int64(c.MaxStagedBytes)})
	if err != nil {
		return err
	}
	return c.PrintResult(bucket, func(output command.Table) { addBucketRows(output, *bucket) })
}

func addBucketRows(output command.Table, buckets ...api.Bucket) {
	output.AddRow("BUCKET", "RULES", "MAX STAGED", "CREATED")
	for _, bucket := range buckets {
		output.AddRow(bucket.Name, strings.Join(bucket.GetRules(), " "), command.FormatBytes(bucket.MaxStagedBytes), command.FormatTime(bucket.CreatedAt))
	}
}

type listBucketsCommand struct {
	command.Connection `embed:""`
}

func (c *listBucketsCommand) Run(ctx context.Context, connection *client.Client) error {
	buckets, err := connection.ListBuckets(ctx)
	if err != nil {
		return err
	}
	return c.PrintResult(api.BucketList{Buckets: buckets}, func(output command.Table) { addBucketRows(output, buckets...) })
}

type deleteBucketCommand struct {
	Name               string `arg:"" help:"Name of the bucket."`
	command.Connection `embed:""`
}

func (c *deleteBucketCommand) Run(ctx context.Context, connection *client.Client) error {
	return connection.DeleteBucket(ctx, c.Name)
}

type bucketKeysCommand struct {
	command.Connection `embed:""`
}

func (c *bucketKeysCommand) Run(ctx context.Context, connection *client.Client) error {
	if _, err := connection.ListBuckets(ctx); err != nil { // This rejects a wrong token.
		return err
	}
	id, secret := connection.GetS3Keys()
	return c.PrintResult(map[string]string{"access_key_id": id, "secret_access_key": secret}, func(output command.Table) {
		output.AddRow("export AWS_ACCESS_KEY_ID=" + id)
		output.AddRow("export AWS_SECRET_ACCESS_KEY=" + secret)
	})
}

type listStagedCommand struct {
	Name               string `arg:"" help:"Name of the bucket."`
	command.Connection `embed:""`
}

func (c *listStagedCommand) Run(ctx context.Context, connection *client.Client) error {
	prefixes, err := connection.ListStaged(ctx, c.Name)
	if err != nil {
		return err
	}
	return c.PrintResult(api.StagedPrefixList{Prefixes: prefixes}, func(output command.Table) {
		output.AddRow("PREFIX", "VIDEO", "CHANGES", "UPLOADS", "SIZE", "LAST WRITE")
		for _, staged := range prefixes {
			output.AddRow("s3://"+c.Name+"/"+staged.Prefix, cmp.Or(staged.VideoID, "-"), strconv.Itoa(staged.ChangeCount), strconv.Itoa(staged.UploadCount),
				command.FormatBytes(staged.Size), command.FormatTime(staged.LastWrittenAt))
		}
	})
}

// prefixArgument is a prefix in a bucket of the cluster.
type prefixArgument struct {
	URL                string `arg:"" name:"url" help:"s3://BUCKET/PREFIX"`
	command.Connection `embed:""`
}

func (a *prefixArgument) parseURL() (bucket, prefix string, err error) {
	path, hasScheme := strings.CutPrefix(a.URL, "s3://")
	if bucket, prefix, _ = strings.Cut(path, "/"); !hasScheme || bucket == "" {
		return "", "", fmt.Errorf("the URL is %q, expected s3://BUCKET/PREFIX", a.URL)
	}
	return bucket, prefix, nil
}

type discardStagedCommand struct {
	Prefix prefixArgument `embed:""`
}

func (c *discardStagedCommand) Run(ctx context.Context, connection *client.Client) error {
	bucket, prefix, err := c.Prefix.parseURL()
	if err != nil {
		return err
	}
	return connection.DiscardStaged(ctx, bucket, prefix)
}

// CommitCommand is `vodstore commit`.
type CommitCommand struct {
	Prefix prefixArgument `embed:""`
	Entry  string         `env:"-" placeholder:"PATH" help:"The playlist or MPD to serve, if there are several."`
	Public []string       `env:"-" sep:"none" placeholder:"PATTERN" help:"Files to serve although no playlist references them. Default: as in the current version."`
}

// Run commits the prefix.
func (c *CommitCommand) Run(ctx context.Context, connection *client.Client) error {
	bucket, prefix, err := c.Prefix.parseURL()
	if err != nil {
		return err
	}
	record, err := connection.CommitPrefix(ctx, bucket, api.CommitRequest{Prefix: prefix, Entry: c.Entry, Public: c.Public})
	if err != nil {
		return err
	}
	return c.Prefix.PrintResult(record, func(output command.Table) {
		output.AddRow(fmt.Sprintf("committed %s, version %s, %s", record.ID, record.Version, command.FormatBytes(record.Size)))
		for _, warning := range record.Warnings {
			output.AddRow("warning: " + warning)
		}
	})
}
