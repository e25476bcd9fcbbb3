package sigv4

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"strings"
	"sync"
)

// maxCachedKeys bounds a keyCache. Clients choose the region, so the number of
// distinct scopes has no natural bound.
const maxCachedKeys = 4096

// signature is a hexadecimal HMAC-SHA256.
type signature [2 * sha256.Size]byte

// matches compares in constant time.
func (s *signature) matches(text string) bool {
	var other signature
	copy(other[:], text)
	return hmac.Equal(s[:], other[:]) && len(text) == len(other)
}

// keyID identifies a signing key. scope is "DATE/REGION/s3/aws4_request".
type keyID struct{ secret, scope string }

// signingKey is a derived key with a pool of HMAC states initialised from it.
type signingKey struct {
	keyID
	states sync.Pool
}

type macState struct {
	mac     hash.Hash
	scratch []byte
}

func deriveKey(id keyID) *signingKey {
	material := []byte("AWS4" + id.secret)
	for part := range strings.SplitSeq(id.scope, "/") {
		mac := hmac.New(sha256.New, material)
		mac.Write([]byte(part))
		material = mac.Sum(nil)
	}
	key := &signingKey{keyID: id}
	key.states.New = func() any { return &macState{mac: hmac.New(sha256.New, material)} }
	return key
}

// signDigest signs the lines kind, timestamp, scope, extraLines and hex(digest).
func (k *signingKey) signDigest(kind, timestamp string, digest []byte, extraLines ...string) signature {
	state := k.states.Get().(*macState)
	defer k.states.Put(state)
	b := appendLines(state.scratch[:0], kind, timestamp, k.scope)
	b = hex.AppendEncode(appendLines(b, extraLines...), digest)
	state.mac.Reset()
	state.mac.Write(b)
	state.scratch = state.mac.Sum(b[:0])
	var result signature
	hex.Encode(result[:], state.scratch)
	return result
}

func appendLines(b []byte, lines ...string) []byte {
	for _, line := range lines {
		b = append(append(b, line...), '\n')
	}
	return b
}

// keyCache saves the four HMACs of a key derivation. The zero value is empty.
type keyCache struct {
	mutex sync.RWMutex
	keys  map[keyID]*signingKey
}

func (c *keyCache) getKey(id keyID) *signingKey {
	c.mutex.RLock()
	key := c.keys[id]
	c.mutex.RUnlock()
	if key != nil {
		return key
	}
	id.scope = strings.Clone(id.scope) // do not retain the request's header
	key = deriveKey(id)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.keys == nil || len(c.keys) >= maxCachedKeys {
		c.keys = make(map[keyID]*signingKey)
	}
	c.keys[id] = key
	return key
}
