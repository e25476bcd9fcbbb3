package voter

import (
	"sync"
	"time"

	"skerry/internal/base/wire"
	"skerry/internal/format/errcode"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/message"
	"skerry/internal/kv/protocol"
)

// partitionContentionTime is how long a disk refuses to lock a partition after another holder used one of
// its keys. The lock would make the next commit of each of that holder's keys fail.
const partitionContentionTime = 2 * time.Second

// partitionState is one disk's part of a partition lock. It needs no release, since any holder can skip its tokens.
type partitionState struct {
	mutex       sync.Mutex
	fence       protocol.PartitionFence
	contendedAt time.Time
}

func (s *partitionState) getFence() protocol.PartitionFence {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.fence
}

func (s *partitionState) recordContention() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.contendedAt = time.Now()
}

// grant also returns the token that a fenced request must exceed.
func (s *partitionState) grant(request message.PartitionRequest) (fencedToken uint64, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case time.Since(s.contendedAt) < partitionContentionTime:
		return 0, errcode.LockCanceled
	case !s.fence.Admits(request.Process, request.FirstToken):
		return s.fence.LastToken, errcode.Fenced
	}
	s.fence = s.fence.Extend(request.Process, request.LastToken)
	return 0, nil
}

func (v *Voter) handleGrantPartition(c Call, body []byte) error {
	d := wire.NewDecoder(body)
	request := message.ReadPartitionRequest(d)
	if _, err := v.getTable(c, d, true); err != nil {
		return err
	}
	// The ceiling restores the fence after a restart. Observing LastToken would use up the lock's tokens.
	v.set.View.ObserveToken(request.FirstToken)
	if err := v.raiseTokenCeiling(request.LastToken); err != nil {
		return err
	}
	if fencedToken, err := v.partitions[c.Sender].grant(request); err != nil {
		v.set.View.ObserveToken(fencedToken)
		return err
	}
	v.Serve(c, func() ([]byte, error) { return nil, v.syncTokenCeiling(request.LastToken) })
	return nil
}

// checkPartition refuses a token for key that a partition lock reserves for another process.
// The reply then makes the sender skip the lock's tokens.
func (v *Voter) checkPartition(key string, sender int, process, token uint64) error {
	if !recordname.GetKind(key).GetProperties().IsScoped {
		return nil
	}
	index := protocol.FindPartition(v.set.Index, key, v.set.AllPositions())
	if sender != index {
		v.partitions[index].recordContention()
	}
	if fence := v.partitions[index].getFence(); !fence.Admits(process, token) {
		v.set.View.ObserveToken(fence.LastToken)
		return errcode.Fenced
	}
	return nil
}

// observePartitionTokens makes this disk's replies reveal the token of every speculative write
// under the partition locks that it granted, although it may have received none of them.
func (v *Voter) observePartitionTokens() {
	for index := range v.partitions {
		v.set.View.ObserveToken(v.partitions[index].getFence().LastToken)
	}
}
