//go:build !linux

package fragmentstore

func (*osFile) ReadCached([]byte, int64) bool { return false }
func (*osFile) StartWriteback(int64, int64)   {}
