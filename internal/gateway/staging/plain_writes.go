package staging

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/platform/wait"
)

// An encoder reads no response, so the commit must report its failed writes (journal/s3-encoder-writes.md).

const (
	lossLoggingInterval = time.Second
	// intentSyncDelay spares most writes the fsync, because they are stored sooner.
	intentSyncDelay = 500 * time.Millisecond
)

// PlainWrite is a PUT or DELETE with a token, whose client may not read the response.
type PlainWrite struct {
	store  *Store
	intent writeIntent
	// arrival is in Store.plainWrites, unless the write may be a commit. pendingPut is in Store.arrivals until PutObject takes it.
	arrival, pendingPut *arrival
	// intentPath is set once the write is unattended.
	intentPath string
	syncTimer  *time.Timer
}

// writeIntent is the content of a file that lasts until its write, or the loss of it, is in the log.
type writeIntent struct {
	Bucket, Key string
	IsDeletion  bool
	// ArrivedAtNanos is by the local clock, because the cluster's time may not be known yet.
	ArrivedAtNanos int64
}

// BeginPlainWrite makes the commits of all gateways wait for the call of End. It orders a PUT after those of the key that this gateway has begun.
func (s *Store) BeginPlainWrite(bucket, key string, isDeletion, isFromFFmpeg bool) *PlainWrite {
	write := &PlainWrite{store: s, intent: writeIntent{Bucket: bucket, Key: key, IsDeletion: isDeletion, ArrivedAtNanos: time.Now().UnixNano()}}
	if !IsCommitName(key) {
		write.arrival = s.plainWrites.add(bucket, key, isFromFFmpeg && !isDeletion)
	}
	if !isDeletion {
		write.pendingPut = s.arrivals.add(bucket, key, isFromFFmpeg)
	}
	return write
}

// PutObject is Store.PutObject for the write.
func (w *PlainWrite) PutObject(ctx context.Context, headers map[string]string, content io.Reader) (*Object, error) {
	own := w.pendingPut
	w.pendingPut = nil
	return w.store.finishPut(ctx, own, w.intent.Bucket, w.intent.Key, headers, content)
}

// IsCommitName reports whether a PUT of key may be a commit, which must not wait for itself.
func IsCommitName(key string) bool { return path.Base(key) == commitName }

// MarkUnattended means that no client will see a failure. The write then counts as lost if it fails, or if the process ends before it.
func (w *PlainWrite) MarkUnattended() {
	if w.intentPath != "" || w.arrival == nil {
		return
	}
	w.intentPath = filepath.Join(w.store.IntentDirectory, rand.Text())
	content, err := cbor.Marshal(w.intent)
	if err := cmp.Or(err, os.MkdirAll(w.store.IntentDirectory, 0o700), os.WriteFile(w.intentPath, content, 0o600)); err != nil {
		w.store.Videos.Logger.Warn("the loss of an encoder's write would be forgotten at a restart", "key", w.intent.Key, "error", err)
	}
	w.syncTimer = time.AfterFunc(intentSyncDelay, w.syncIntent)
}

// syncIntent lets the intent outlast a power loss, unless it has been removed.
func (w *PlainWrite) syncIntent() {
	directory := w.store.IntentDirectory
	if err := w.store.syncPaths(w.intentPath, directory, filepath.Dir(directory)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		w.store.Videos.Logger.Warn("the loss of an encoder's write would be forgotten after a power loss", "key", w.intent.Key, "error", err)
	}
}

// End takes the result of the write.
func (w *PlainWrite) End(err error) {
	s := w.store
	if w.pendingPut != nil {
		s.arrivals.remove(w.pendingPut, err)
	}
	if w.intentPath != "" && err == nil {
		w.syncTimer.Stop()
		s.removeIntent(w.intentPath)
	} else if w.intentPath != "" {
		s.mutex.Lock()
		s.unloggedLosses[w.intentPath] = w.intent
		s.mutex.Unlock()
	}
	if w.arrival != nil {
		s.plainWrites.remove(w.arrival, err)
	}
}

func (s *Store) removeIntent(intentPath string) {
	s.mutex.Lock()
	delete(s.unloggedLosses, intentPath)
	s.mutex.Unlock()
	if err := os.Remove(intentPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.Videos.Logger.Warn("the intent of an encoder's write remains in the spool", "error", err)
	}
}

// loadIntents takes the writes that an earlier process has not finished for lost.
func (s *Store) loadIntents() error {
	entries, err := os.ReadDir(s.IntentDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		var intent writeIntent
		intentPath := filepath.Join(s.IntentDirectory, entry.Name())
		if content, readErr := os.ReadFile(intentPath); readErr != nil {
			err = readErr
		} else if indexDecoder.Unmarshal(content, &intent) != nil { // The process has ended while it wrote the file.
			s.removeIntent(intentPath)
		} else {
			s.unloggedLosses[intentPath] = intent
		}
	}
	return err
}

// convertToClusterTime takes a past time of the local clock.
func (s *Store) convertToClusterTime(local time.Time) position {
	return position(s.Videos.Catalog.Now().Add(-max(0, time.Since(local))).UnixNano())
}

// runLossLogging outlasts the outage that has caused the losses.
func (s *Store) runLossLogging(ctx context.Context) {
	wait.Repeat(ctx, lossLoggingInterval, func() {
		if err := s.logLostWrites(ctx, ""); err != nil && ctx.Err() == nil {
			s.Videos.Logger.Warn("only this gateway knows that writes of an encoder have failed", "error", err)
		}
	})
}

// logLostWrites moves the losses under pathPrefix, which has the form bucket/key, to the logs of their directories.
func (s *Store) logLostWrites(ctx context.Context, pathPrefix string) (err error) {
	intentsByBucket := map[string]map[string]writeIntent{}
	s.mutex.Lock()
	for intentPath, intent := range s.unloggedLosses {
		if !strings.HasPrefix(intent.Bucket+"/"+intent.Key, pathPrefix) {
			continue
		} else if intentsByBucket[intent.Bucket] == nil {
			intentsByBucket[intent.Bucket] = map[string]writeIntent{}
		}
		intentsByBucket[intent.Bucket][intentPath] = intent
	}
	s.mutex.Unlock()
	for name, intents := range intentsByBucket {
		err = cmp.Or(err, s.logBucketLosses(ctx, name, intents))
	}
	return err
}

// logBucketLosses drops those of intents that belong to no video.
func (s *Store) logBucketLosses(ctx context.Context, name string, intents map[string]writeIntent) error {
	bucket, err := s.GetBucket(ctx, name)
	if err == nil {
		err = s.CheckWritable(ctx)
	}
	hasBucket := err == nil
	if errors.Is(err, catalog.ErrStandby) { // The intents await a promotion.
		return nil
	} else if !hasBucket && !errors.Is(err, ErrNoBucket) {
		return err
	}
	pathsByDirectory := map[directory][]string{}
	for _, intentPath := range slices.Sorted(maps.Keys(intents)) {
		var d directory
		if hasBucket {
			d = findDirectory(bucket, intents[intentPath].Key)
		}
		if d.root == "" {
			s.removeIntent(intentPath)
		} else {
			pathsByDirectory[d] = append(pathsByDirectory[d], intentPath)
		}
	}
	var firstErr error
	for d, intentPaths := range pathsByDirectory {
		var losses []*Object
		for _, intentPath := range intentPaths {
			intent := intents[intentPath]
			losses = append(losses, &Object{Key: intent.Key, IsDeleted: intent.IsDeletion, ModifiedAt: s.getTime(), ArrivedAt: s.convertToClusterTime(time.Unix(0, intent.ArrivedAtNanos))})
		}
		if err := s.logDirectoryLosses(ctx, d, losses); err != nil {
			firstErr = cmp.Or(firstErr, err)
			continue
		}
		for _, intentPath := range intentPaths {
			s.removeIntent(intentPath)
		}
	}
	return firstErr
}

// logDirectoryLosses omits those before the last erasure of the log, which was empty then, and has lost the time of its discard.
func (s *Store) logDirectoryLosses(ctx context.Context, d directory, losses []*Object) error {
	log, err := s.Videos.Catalog.LookUpVideo(ctx, d.getLogID())
	var operations []operation
	for _, lost := range losses {
		if lost.ArrivedAt > position(log.DeletionOrder) {
			operations = append(operations, operation{Kind: recordLostWrite, Object: lost})
		}
	}
	if err != nil || len(operations) == 0 {
		return err
	}
	return s.appendRemoval(ctx, d, operations...)
}

// SettleWrites returns once each PlainWrite under pathPrefix that has reached this gateway is in its log, as stored or as lost.
func (s *Store) SettleWrites(ctx context.Context, pathPrefix string) error {
	if err := s.WaitForRequests(ctx, pathPrefix); err != nil {
		return err
	} else if err := s.plainWrites.waitForPrefix(ctx, pathPrefix); err != nil {
		return err
	}
	return s.logLostWrites(ctx, pathPrefix)
}

// waitForWrites returns once a view of d has the result of each write that its client may take for complete.
func (s *Store) waitForWrites(ctx context.Context, d directory) error {
	pathPrefix, peerResult := d.bucket+"/"+d.root, make(chan error, 1)
	go func() { peerResult <- s.SettlePeerWrites(ctx, pathPrefix) }()
	return cmp.Or(s.arrivals.waitForPrefix(ctx, pathPrefix), s.SettleWrites(ctx, pathPrefix), <-peerResult)
}
