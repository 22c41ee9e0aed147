package tus

import "io"

const spaceCheckBytes = 1 << 20

// spaceCheckingReader fails as soon as the rest of its upload does not fit in the spool. Acknowledged
// bytes are never evicted, so partial uploads could otherwise fill the spool and block each other.
//
// Invariant: the upload that passed the latest check can finish, and then frees all that it took.
type spaceCheckingReader struct {
	store          *store
	body           io.Reader
	remainingBytes int64 // of the upload
	grantedBytes   int64 // may be read before the next check
}

func (r *spaceCheckingReader) Read(destination []byte) (int, error) {
	if r.remainingBytes == 0 {
		return r.body.Read(destination)
	}
	if r.grantedBytes == 0 {
		// Each other transfer may still write its grant, and less than that from its buffer.
		pendingBytes := (r.store.transferCount.Load() - 1) * 2 * spaceCheckBytes
		if err := r.store.config.CheckSpace(r.remainingBytes + pendingBytes); err != nil {
			return 0, err
		}
		r.grantedBytes = spaceCheckBytes
	}
	count, err := r.body.Read(destination[:min(int64(len(destination)), r.grantedBytes)])
	r.remainingBytes, r.grantedBytes = r.remainingBytes-int64(count), r.grantedBytes-int64(count)
	return count, err
}
