package storage

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/erasure"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/fragment/transport"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/buffer"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
	"github.com/sovira/vodstore/internal/rpc/node"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
	"github.com/sovira/vodstore/internal/storage/fragmentstore/faultfs"
)

const (
	dataDirectory = "/data"
	testTimeout   = 30 * time.Second
	pollInterval  = 5 * time.Millisecond
)

type testNode struct {
	*server
	fileSystem *faultfs.FileSystem
	// stop ends the node and returns the result of run.
	stop func() error
}

func newConfig(loaded *credentials.Credentials, name, directory string) Config {
	return Config{
		Config:  node.Config{Name: name, Credentials: loaded.Directory, Listen: "127.0.0.1:0", LogLevel: slog.LevelError + 1},
		DataDir: []string{directory}, AutoFormat: true, AllowInjection: true, DiskChannels: 8, MaxOpenFiles: 64,
	}
}

// launchNode does not wait for the node to be ready.
func launchNode(t testing.TB, config Config, fileSystem fragmentstore.FileSystem) *testNode {
	server, err := newServer(config)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- server.run(ctx, fileSystem) }()
	launched := &testNode{server: server, stop: sync.OnceValue(func() error {
		server.Client.CloseIdleConnections()
		cancel()
		return <-result
	})}
	launched.fileSystem, _ = fileSystem.(*faultfs.FileSystem)
	t.Cleanup(func() { require.NoError(t, launched.stop()) })
	return launched
}

func (n *testNode) waitUntilReady(t testing.TB) *testNode {
	require.Eventually(t, n.Ready.Load, testTimeout, pollInterval)
	return n
}

func startNodes(t testing.TB, loaded *credentials.Credentials, count int) (nodes []*testNode) {
	for index := range count {
		nodes = append(nodes, launchNode(t, newConfig(loaded, fmt.Sprint("storage-", index), dataDirectory), faultfs.New()))
	}
	for _, launched := range nodes {
		launched.waitUntilReady(t)
	}
	return nodes
}

func call[Request, Response any](ctx context.Context, target *testNode, procedure control.Procedure[Request, Response], request Request) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, testTimeout)
	defer cancel()
	return procedure.Call(ctx, target.Client, target.Address, &request)
}

func (n *testNode) getRegistration() cluster.Node {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.registration
}

func (n *testNode) getStatus(t testing.TB) *control.StorageStatus {
	status, err := call(t.Context(), n, control.PollStorage, control.StoragePoll{})
	require.NoError(t, err)
	return status
}

func (n *testNode) updateRegistration(t testing.TB, update func(*cluster.Node)) {
	registration := n.getRegistration()
	registration.Revision++
	update(&registration)
	_, err := call(t.Context(), n, control.PollStorage, control.StoragePoll{Node: registration})
	require.NoError(t, err)
}

func (n *testNode) listFiles(t testing.TB, prefix string) (paths []string) {
	require.NoError(t, n.fileSystem.ListDirectory(dataDirectory+"/copies", func(name string) {
		if strings.HasPrefix(name, prefix) {
			paths = append(paths, dataDirectory+"/copies/"+name)
		}
	}))
	return paths
}

// setCopiesHook applies hook to the copies only. Background tasks measure the space and use the other files at any time.
func (n *testNode) setCopiesHook(hook faultfs.Hook) {
	n.fileSystem.SetHook(func(call, path string) error {
		if call == "GetSpace" || !strings.HasPrefix(path, dataDirectory+"/copies") {
			return nil
		}
		return hook(call, path)
	})
}

// corruptCopy changes a byte of the copy's first block.
func (n *testNode) corruptCopy(t testing.TB, key video.CopyKey) {
	require.NoError(t, n.fileSystem.EditFile(n.listFiles(t, key.String())[0], func(content []byte) []byte {
		content[100] ^= 1
		return content
	}))
}

type testVideo struct {
	video.Placement
	layout *fetch.Layout
	blocks []erasure.Blocks
}

func newVideo(t testing.TB, segmentCount, segmentBytes int) *testVideo {
	source := make([]byte, segmentCount*segmentBytes)
	_, _ = rand.Read(source)
	asset, err := media.OpenSynthetic(bytes.NewReader(source), int64(len(source)), int64(segmentBytes))
	require.NoError(t, err)
	created := &testVideo{}
	created.ID, created.Version, created.ObjectCount = "pilot", video.NewVersion(), segmentCount
	decoded, err := asset.Emit(t.Context(), func(object []byte) error {
		created.blocks = append(created.blocks, erasure.Encode(created.Version, len(created.blocks), object))
		return nil
	})
	require.NoError(t, err)
	created.layout = fetch.NewLayout(decoded, manifest.Encode(decoded))
	created.ManifestChecksum = erasure.ChecksumManifest(created.Version, created.layout.Encoded)
	return created
}

func (v *testVideo) getKey(fragment int) video.CopyKey {
	return video.CopyKey{Version: v.Version, Fragment: uint8(fragment)}
}

func (v *testVideo) uploadFragment(ctx context.Context, target *testNode, fragment int) error {
	v.Homes[fragment] = video.Copy{Node: target.store.GetNodeID(), Fragment: uint8(fragment)}
	writer, err := transport.OpenCopyWriter(ctx, target.Client, target.Address, transport.CopyHeader{Key: v.getKey(fragment), VideoID: v.ID})
	if err != nil {
		return err
	}
	defer writer.Abort()
	for _, blocks := range v.blocks {
		if err := writer.WriteBlock(blocks.Block(fragment), blocks.Buffer); err != nil {
			return err
		}
	}
	return writer.Commit(v.layout.Encoded)
}

// compareCopy returns an error unless stored has exactly the video's bytes after a crash.
func (v *testVideo) compareCopy(owner *testNode, afterCrash *faultfs.FileSystem, stored video.Copy) error {
	store, err := fragmentstore.Open(fragmentstore.Config{
		FileSystem: afterCrash, Directories: []string{dataDirectory}, MaxOpenFiles: 1, Logger: owner.Logger,
		Owner: fragmentstore.Owner{ClusterID: owner.Credentials.ClusterID, NodeName: owner.Name},
	})
	if err != nil {
		return err
	}
	defer store.Close()
	for index, blocks := range v.blocks {
		expected := blocks.Block(int(stored.Fragment))
		actual, _, err := store.ReadRange(fragmentstore.Range{Key: stored.Key(v.Version), Offset: v.layout.Offsets[index], Length: len(expected)})
		switch {
		case !stored.Range.Contains(index) && errors.Is(err, fragmentstore.ErrNotFound):
		case err != nil:
			return err
		case !stored.Range.Contains(index) || !slices.Equal(expected, actual.Bytes()):
			return fmt.Errorf("block %d is unexpected", index)
		}
	}
	if !stored.Range.IsWhole() {
		return nil
	}
	actual, _, err := store.ReadRange(fragmentstore.Range{Key: stored.Key(v.Version), Manifest: true})
	if err == nil && !slices.Equal(v.layout.Encoded, actual.Bytes()) {
		err = errors.New("manifest differs")
	}
	return err
}

// testReader speaks the read protocol to one node.
type testReader struct {
	peer   *transport.Peer
	window selection.Window
}

func newReader(t testing.TB, target *testNode) testReader {
	client := transport.NewClient(transport.ClientConfig{TLS: target.Credentials.NewTLSConfig()})
	t.Cleanup(client.Close)
	return testReader{peer: client.AddPeer(target.Address)}
}

func (r testReader) startRead(v *testVideo, fragment, objectIndex int) *transport.Call {
	length := len(v.blocks[objectIndex].Block(fragment))
	started := &transport.Call{Group: transport.NewGroup(), Read: transport.Read{Key: v.getKey(fragment), Offset: v.layout.Offsets[objectIndex], Length: length, Window: r.window}}
	started.Buffer = buffer.Get(length - erasure.BlockHeaderSize)
	started.Data = started.Buffer.Bytes()
	r.peer.Send(started, time.Now())
	return started
}

func waitForStatus(started *transport.Call) transport.Status {
	for len(started.Group.TakeCompleted(nil)) == 0 {
		<-started.Group.NotifyAfter(1)
	}
	return started.Status
}
