package console

import "skerry/internal/object/access"

// EncodeSession returns the value of a session cookie that expires at the Unix time expiresAt.
func EncodeSession(sessionKey []byte, key *access.Key, expiresAt int64) string {
	return newSessionManager(Options{SessionKey: sessionKey}).encodeSession(key, expiresAt)
}

// NewLoadReply converts a report to the JSON that the page polls.
var NewLoadReply = newLoadReply
