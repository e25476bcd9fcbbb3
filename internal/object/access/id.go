package access

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"regexp"
	"slices"
)

// The ID of a key or a role is a prefix, random base32 characters and a truncated MAC of both. The
// MAC lets a server reject an ID that the cluster never issued without any I/O.
const (
	keyIDPrefix  = "SK"
	roleIDPrefix = "AROA"
	idBodyLength = 13
	idLength     = 20
	secretLength = 40
)

var idPattern = regexp.MustCompile(`^(` + keyIDPrefix + `|` + roleIDPrefix + `)[A-Z2-7]+$`)

func hasIDSyntax(id string) bool { return len(id) == idLength && idPattern.MatchString(id) }

// idSigner is a MAC key.
type idSigner []byte

func (s idSigner) signID(body string) string {
	mac := hmac.New(sha256.New, s)
	mac.Write([]byte(body))
	return (body + base32.StdEncoding.EncodeToString(mac.Sum(nil)))[:idLength]
}

func (s idSigner) verifyID(id string) bool {
	return len(id) == idLength && hmac.Equal([]byte(id), []byte(s.signID(id[:idBodyLength])))
}

func (k keyring) generateID(prefix string) string {
	return k.idSigner.signID((prefix + rand.Text())[:idBodyLength])
}

// verifyID accepts every ID that a server may issue now. It rejects the IDs of format version 1
// whose cluster secret has been retired.
func (k keyring) verifyID(id string) bool {
	return k.idSigner.verifyID(id) ||
		slices.ContainsFunc(k.secrets, func(secret secretKeys) bool { return secret.idSigner.verifyID(id) })
}

// generateSecret returns 200 random bits in characters that need no escaping in a URL.
func generateSecret() Secret { return Secret((rand.Text() + rand.Text())[:secretLength]) }
