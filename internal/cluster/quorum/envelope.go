package quorum

import (
	"fmt"

	"skerry/internal/base/wire"
	"skerry/internal/format/diskset"
	"skerry/internal/format/errcode"
)

// AppendPrefix starts a request to a disk of the set.
func (s *Set) AppendPrefix(b []byte) []byte {
	b = wire.AppendInt(b, s.Index)
	return wire.AppendUint64(b, s.View.state.Load().digest)
}

// ReadPrefix decodes what AppendPrefix wrote. After an error no set may answer the request.
func ReadPrefix(d *wire.Decoder, sets *Sets) (set *Set, requesterDigest uint64, err error) {
	index := d.Uvarint()
	requesterDigest = d.Uint64()
	// An added Set exists shortly before its layout is current, and handlers index that layout.
	setCount := len(sets.Layout.Current().Sets)
	switch {
	case d.Err() != nil:
		return nil, 0, d.Err()
	case index >= uint64(setCount):
		return nil, 0, fmt.Errorf("%w: set=%d, expected less than %d", errcode.Malformed, index, setCount)
	}
	return sets.Get(int(index)), requesterDigest, nil
}

// AppendReplyPrefix starts a disk's reply. The disk takes epochs before it executes the request and
// calls this afterwards, so that the reply shows every incarnation and purge that preceded the execution.
func (s *Set) AppendReplyPrefix(b []byte, requesterDigest uint64, epochs diskset.DiskEpochs, code errcode.Code) []byte {
	return s.View.appendEpochs(append(b, byte(code)), requesterDigest, epochs)
}

// readReplyPrefix returns the epochs of the replying disk, and the error with which it refused the request.
func (s *Set) readReplyPrefix(d *wire.Decoder) (diskset.DiskEpochs, error) {
	code := errcode.Code(d.Byte())
	epochs := s.View.readEpochs(d)
	if d.Err() != nil {
		return diskset.DiskEpochs{}, d.Err()
	}
	return epochs, code.Err()
}
