package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/command"
	"github.com/sovira/vodstore/internal/cli/upload"
)

// DownloadCommand is `vodstore download`.
type DownloadCommand struct {
	ID                 string `arg:"" help:"Video ID."`
	Output             string `arg:"" optional:"" help:"File or directory to write, or - for standard output. Default: the ID."`
	Force              bool   `help:"Replace an existing file."`
	command.Connection `embed:""`
}

// Run downloads the uploaded bytes and verifies their SHA-256.
func (c *DownloadCommand) Run(ctx context.Context, connection *client.Client) error {
	record, err := connection.GetVideo(ctx, c.ID)
	if err != nil {
		return err
	}
	path := cmp.Or(c.Output, c.ID)
	if info, err := os.Stat(path); err == nil && info.IsDir() && c.Output != "" && path != "-" {
		path = filepath.Join(path, c.ID)
	} else if path == os.Stdout.Name() { // The result line would follow the video's bytes.
		path = "-"
	}
	if err := c.download(ctx, connection, record, path); err != nil || path == "-" || isStandardOutput(path) {
		return err
	}
	return c.PrintResult(upload.Result{Video: record, ID: record.ID, Path: path}, func(output command.Table) {
		output.AddRow(fmt.Sprintf("downloaded %s to %s: %s, SHA-256 verified", record.ID, path, command.FormatBytes(record.Size)))
	})
}

// isStandardOutput reports whether path is another name of standard output, such as /dev/fd/1.
// On Windows, os.SameFile is true for any two devices or pipes.
func isStandardOutput(path string) bool {
	pathInfo, pathErr := os.Stat(path)
	stdoutInfo, stdoutErr := os.Stdout.Stat()
	return runtime.GOOS != "windows" && pathErr == nil && stdoutErr == nil && os.SameFile(pathInfo, stdoutInfo)
}

func (c *DownloadCommand) download(ctx context.Context, connection *client.Client, record *api.Video, path string) error {
	display := command.StartProgress(ctx, !c.JSON)
	defer display.Stop()
	updateBar, removeBar := display.AddBar(record.ID, record.Size)
	defer removeBar()
	options := client.DownloadOptions{OnProgress: updateBar}
	info, err := os.Stat(path)
	switch {
	case path == "-":
		return connection.Download(ctx, record, os.Stdout, options)
	case err == nil && !info.Mode().IsRegular(): // A device or a pipe cannot be replaced by a rename.
		device, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		return errors.Join(connection.Download(ctx, record, device, options), device.Close())
	}
	if _, err := os.Lstat(path); err == nil && !c.Force {
		return newOutputExistsError(path)
	}
	return c.downloadFile(ctx, connection, record, path, options)
}

// downloadFile continues a partial file of the same version, and renames it once it is verified.
func (c *DownloadCommand) downloadFile(ctx context.Context, connection *client.Client, record *api.Video, path string, options client.DownloadOptions) error {
	partialPath := fmt.Sprintf("%s.%.8s.part", path, record.SHA256)
	partial, err := os.OpenFile(partialPath, os.O_RDWR|os.O_CREATE, 0o666)
	if err != nil {
		return err
	}
	defer partial.Close()
	if err := lockPartialFile(partial); err != nil {
		return err
	}
	options.Prefix = partial
	err = connection.Download(ctx, record, &writebackFile{file: partial}, options)
	switch {
	case errors.Is(err, client.ErrChecksumMismatch) || errors.Is(err, client.ErrVersionChanged):
		return errors.Join(err, allowRemoval(partial), os.Remove(partialPath))
	case err != nil:
		return fmt.Errorf("%w; run the command again to continue %s", err, partialPath)
	}
	if err := partial.Sync(); err != nil {
		// Another run would verify cached pages that never reached the disk.
		return errors.Join(err, allowRemoval(partial), os.Remove(partialPath))
	}
	if err := allowRemoval(partial); err != nil {
		return err
	} else if err := c.renameOutput(partialPath, path); err != nil {
		return err
	}
	return syncDirectory(filepath.Dir(path))
}

func newOutputExistsError(path string) error {
	return fmt.Errorf("%s exists; pass --force to replace it", path)
}

// renameOutput needs Force to replace a file, which may have been created during the download.
func (c *DownloadCommand) renameOutput(partialPath, path string) error {
	if !c.Force {
		if os.Link(partialPath, path) == nil {
			return os.Remove(partialPath)
		} else if _, err := os.Lstat(path); err == nil { // Otherwise the file system may lack hard links.
			return newOutputExistsError(path)
		}
	}
	return os.Rename(partialPath, path)
}

// lockPartialFile fails if another download holds the lock, or has renamed or removed the file since it was opened.
// The lock belongs to the file's own descriptor, because Windows and SMB refuse access through any other.
func lockPartialFile(partial *os.File) error {
	opened, err := partial.Stat()
	if err != nil {
		return err
	}
	isLocked, err := tryLockFile(partial)
	if err != nil {
		return fmt.Errorf("lock %s: %w", partial.Name(), err)
	}
	if current, err := os.Stat(partial.Name()); !isLocked || err != nil || !os.SameFile(opened, current) {
		return fmt.Errorf("another download is writing %s, or has just ended", partial.Name())
	}
	return nil
}

// writebackFile sends what it writes to the disk at once, which keeps the final fsync short.
type writebackFile struct {
	file         *os.File
	pendingBytes int
}

func (w *writebackFile) Write(data []byte) (int, error) {
	const writebackBytes = 8 << 20
	if w.pendingBytes += len(data); w.pendingBytes > writebackBytes {
		w.pendingBytes = 0
		startWriteback(w.file)
	}
	return w.file.Write(data)
}
