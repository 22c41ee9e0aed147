package upload

import (
	"context"
	"fmt"
	"os"
	"slices"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/video"
)

// MayHaveHides reports whether a file that is neither public nor denied may have been hidden, rather than never selected.
func MayHaveHides(files *api.PublicFiles) bool {
	return !files.HidesAreListed && (files.Revision != api.InitialRevision || files.MayBeInherited)
}

// CheckEarlierHides returns a reason not to replace video id, if patterns could publish a file whose hide is not on its deny list.
func CheckEarlierHides(ctx context.Context, connection *client.Client, id string, patterns []string) (reason string, _ error) {
	selected, err := video.ParsePublicFiles(AddLiteralPatterns(patterns))
	if err != nil || len(patterns) == 0 {
		return "", err
	}
	files, err := connection.GetPublicFiles(ctx, id)
	if err != nil || !MayHaveHides(files) {
		return "", err
	}
	for _, file := range files.Unreferenced {
		if !file.Public && !file.Denied && selected.Contains(file.Path) {
			return fmt.Sprintf("--public selects %q, which may have been hidden in video %q before the upgrade; run 'vodstore files hide' or 'vodstore files publish' for it", file.Path, id), nil
		}
	}
	return "", nil
}

// PublishAfterSkip adds the patterns of a skipped upload to stored, unless that could undo a hide.
func PublishAfterSkip(ctx context.Context, connection *client.Client, stored *api.Video, patterns []string) error {
	files, err := connection.GetPublicFiles(ctx, stored.ID)
	if err != nil {
		return err
	}
	patterns = ResolveLiteralPatterns(patterns, files.Unreferenced)
	selected, err := video.ParsePublicFiles(patterns)
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(files.Unreferenced, func(file api.UnreferencedFile) bool { return file.Denied && selected.Contains(file.Path) }); index >= 0 {
		fmt.Fprintf(os.Stderr, "%s: --public selects %q, which stays hidden until 'vodstore files publish'\n", stored.ID, files.Unreferenced[index].Path)
	}
	index := slices.IndexFunc(files.Unreferenced, func(file api.UnreferencedFile) bool {
		return !file.Public && !file.Denied && selected.Contains(file.Path)
	})
	if index < 0 {
		return nil
	} else if MayHaveHides(files) {
		fmt.Fprintf(os.Stderr, "%s: --public was not applied, because %q may have been hidden after the upload; use 'vodstore files publish'\n", stored.ID, files.Unreferenced[index].Path)
		return nil
	}
	update := api.PublicFilesUpdate{Patterns: patterns, Additive: true, KeepHidden: files.HidesAreListed, IfRevision: files.Revision}
	return connection.UpdatePublicFiles(ctx, stored.ID, update, client.Precondition{IfVersion: stored.Version})
}
