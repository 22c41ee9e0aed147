package erasure

import (
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

// ComputeReplicaBytes returns the size in a read replica of the blockCount objects whose blocks
// total blockBytes in a fragment's copy.
func ComputeReplicaBytes(blockBytes int64, blockCount int) int64 {
	headerBytes := int64(blockCount) * BlockHeaderSize
	return video.DataFragments*(blockBytes-headerBytes) + headerBytes
}

// EncodeReplicaBlock returns the block at blockIndex of a read replica: the 8 data fragments of
// object under one header. The caller must release it.
func EncodeReplicaBlock(version video.Version, blockIndex int, object []byte) *buffer.Buffer {
	block := buffer.Get(BlockHeaderSize + video.DataFragments*FragmentSize(len(object)))
	content := block.Bytes()[BlockHeaderSize:]
	clear(content[copy(content, object):])
	SealBlock(version, video.ReplicaFragment, blockIndex, block.Bytes())
	return block
}
