package transport

import (
	"fmt"

	"skerry/internal/format/errcode"
)

// RemoteError is the error that a handler passed to Request.Fail. It wraps its Code.
type RemoteError struct {
	Peer    int
	Code    errcode.Code
	Message string
}

func (e *RemoteError) Error() string { return fmt.Sprintf("server %d: %s", e.Peer, e.Message) }

func (e *RemoteError) Unwrap() error { return e.Code }

func (s *session) encodeError(err error) []byte {
	payload := []byte{byte(errcode.Classify(err, errcode.Unclassified))}
	text := err.Error()
	return append(payload, text[:min(len(text), maxErrorSize)]...)
}

func (s *session) decodeError(payload []byte) error {
	if len(payload) == 0 {
		return &RemoteError{Peer: s.peer.index, Code: errcode.Unclassified, Message: string(payload)}
	}
	return &RemoteError{Peer: s.peer.index, Code: errcode.Code(payload[0]), Message: string(payload[1:])}
}
