package voter

import (
	"strings"
	"sync"
	"time"

	"skerry/internal/base/wire"
	"skerry/internal/format/errcode"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/message"
	"skerry/internal/kv/protocol"
)

// rangeContentionTime is how long a disk refuses to lock a range after another holder used one of
// its keys. The lock would make the next commit of each of that holder's keys fail.
const rangeContentionTime = 2 * time.Second

// rangeState is one disk's part of a range lock. It needs no release, since any holder can skip its tokens.
type rangeState struct {
	mutex       sync.Mutex
	fence       protocol.RangeFence
	contendedAt time.Time
}

func (s *rangeState) getFence() protocol.RangeFence {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.fence
}

func (s *rangeState) recordContention() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.contendedAt = time.Now()
}

// grant also returns the token that a fenced request must exceed.
func (s *rangeState) grant(request message.RangeRequest) (fencedToken uint64, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case time.Since(s.contendedAt) < rangeContentionTime:
		return 0, errcode.LockCanceled
	case !s.fence.Admits(request.Process, request.FirstToken):
		return s.fence.LastToken, errcode.Fenced
	}
	s.fence = s.fence.Extend(request.Process, request.LastToken)
	return 0, nil
}

func (v *Voter) handleGrantRange(c Call, body []byte) error {
	d := wire.NewDecoder(body)
	request := message.ReadRangeRequest(d)
	if _, err := v.getTable(c, d, true); err != nil {
		return err
	}
	// The ceiling restores the fence after a restart. Observing LastToken would use up the lock's tokens.
	v.set.View.ObserveToken(request.FirstToken)
	if err := v.raiseTokenCeiling(request.LastToken); err != nil {
		return err
	}
	if fencedToken, err := v.ranges[c.Sender].grant(request); err != nil {
		v.set.View.ObserveToken(fencedToken)
		return err
	}
	v.Serve(c, func() ([]byte, error) { return nil, v.syncTokenCeiling(request.LastToken) })
	return nil
}

// checkRange refuses a token for key that a range lock reserves for another process.
// The reply then makes the sender skip the lock's tokens.
func (v *Voter) checkRange(key string, sender int, process, token uint64) error {
	if !strings.HasPrefix(key, recordname.ScopedKeyPrefix) {
		return nil
	}
	index := protocol.FindRange(v.set.Index, key, v.set.AllPositions())
	if sender != index {
		v.ranges[index].recordContention()
	}
	if fence := v.ranges[index].getFence(); !fence.Admits(process, token) {
		v.set.View.ObserveToken(fence.LastToken)
		return errcode.Fenced
	}
	return nil
}

// observeRangeTokens makes this disk's replies reveal the token of every speculative write
// under the range locks that it granted, although it may have received none of them.
func (v *Voter) observeRangeTokens() {
	for index := range v.ranges {
		v.set.View.ObserveToken(v.ranges[index].getFence().LastToken)
	}
}
