package access

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"fmt"
)

const formatVersion = 1

// A key ID is a prefix, random base32 characters and a truncated MAC of both. The
// MAC lets a server reject an ID that it never issued without any I/O.
const (
	idPrefix     = "SK"
	idBodyLength = 13
	idLength     = 20
	secretLength = 40
)

// keyring holds the cryptographic keys derived from the cluster secret.
type keyring struct {
	tableCipher cipher.AEAD
	idKey       []byte
}

func newKeyring(clusterSecret []byte) (keyring, error) {
	const keyBytes = 32
	if len(clusterSecret) == 0 {
		return keyring{}, errors.New("cluster secret is empty")
	}
	derived, err := hkdf.Key(sha256.New, clusterSecret, nil, "skerry access keys", 2*keyBytes)
	if err != nil {
		return keyring{}, err
	}
	block, err := aes.NewCipher(derived[:keyBytes])
	if err != nil {
		return keyring{}, err
	}
	tableCipher, err := cipher.NewGCMWithRandomNonce(block)
	return keyring{tableCipher, derived[keyBytes:]}, err
}

func (k keyring) encryptTable(t table) []byte {
	return k.tableCipher.Seal([]byte{formatVersion}, nil, t.encode(), []byte{formatVersion})
}

func (k keyring) decryptTable(encrypted []byte) (table, error) {
	if len(encrypted) == 0 || encrypted[0] != formatVersion {
		return nil, fmt.Errorf("key table does not have format version %d", formatVersion)
	}
	encoded, err := k.tableCipher.Open(nil, nil, encrypted[1:], encrypted[:1])
	if err != nil {
		return nil, fmt.Errorf("decrypt key table with the cluster secret: %w", err)
	}
	return decodeTable(encoded)
}

func (k keyring) signID(body string) string {
	mac := hmac.New(sha256.New, k.idKey)
	mac.Write([]byte(body))
	return (body + base32.StdEncoding.EncodeToString(mac.Sum(nil)))[:idLength]
}

func (k keyring) generateID() string { return k.signID((idPrefix + rand.Text())[:idBodyLength]) }

func (k keyring) verifyID(id string) bool {
	return len(id) == idLength && hmac.Equal([]byte(id), []byte(k.signID(id[:idBodyLength])))
}

// generateSecret returns 200 random bits in characters that need no escaping in a URL.
func generateSecret() Secret { return Secret((rand.Text() + rand.Text())[:secretLength]) }
