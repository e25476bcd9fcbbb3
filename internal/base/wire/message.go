package wire

import (
	"fmt"

	"google.golang.org/protobuf/proto"
)

// AppendMessage appends the protobuf encoding of message, without a length prefix. Encoding fails
// only for a string field with invalid UTF-8, so fields that hold users' text must be bytes.
func AppendMessage(b []byte, message proto.Message) []byte {
	b, err := proto.MarshalOptions{}.MarshalAppend(b, message)
	if err != nil {
		panic(fmt.Sprintf("encode %s: %v", proto.MessageName(message), err))
	}
	return b
}
