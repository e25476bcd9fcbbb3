package access

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha512"
	"encoding/base32"
	"encoding/base64"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"skerry/internal/object/access/accesspb"
	"skerry/internal/object/access/policy"
)

// A session token is the base64url encoding of tokenVersion, the role's ID, a random salt, and an encrypted
// accesspb.Session. The role's token key and that header determine the cipher's key and the secret access key.
// Each cipher key is used once, so the number of tokens is unlimited.
const (
	tokenVersion     = 1
	saltBytes        = 16
	tokenHeaderBytes = 1 + idLength + saltBytes
	// MaxTokenLength holds a session whose fields have their maximum lengths.
	MaxTokenLength = 4096

	temporaryIDPrefix = "ASIA"
)

// ErrInvalidToken reports a session token that this cluster has not issued for the access key.
var ErrInvalidToken = errors.New("the session token is invalid")

var tokenEncoding = base64.RawURLEncoding.Strict()

// Credentials are a temporary access key.
type Credentials struct {
	*Session
	Secret Secret
	Token  string
}

// sealedToken is a decoded token, none of whose fields is verified.
type sealedToken struct{ header, ciphertext []byte }

func decodeToken(token string) (sealedToken, error) {
	if len(token) > MaxTokenLength {
		return sealedToken{}, fmt.Errorf("%w: it has %d characters, maximum %d", ErrInvalidToken, len(token), MaxTokenLength)
	}
	decoded, err := tokenEncoding.DecodeString(token)
	// The decoder skips line breaks, which the comparison of the lengths refuses.
	if err != nil || tokenEncoding.EncodedLen(len(decoded)) != len(token) || len(decoded) <= tokenHeaderBytes || decoded[0] != tokenVersion {
		return sealedToken{}, fmt.Errorf("%w: it is malformed", ErrInvalidToken)
	}
	return sealedToken{header: decoded[:tokenHeaderBytes], ciphertext: decoded[tokenHeaderBytes:]}, nil
}

func (t sealedToken) getRoleID() string { return string(t.header[1 : 1+idLength]) }

func (t sealedToken) formatAccessKeyID() string {
	return (temporaryIDPrefix + base32.StdEncoding.EncodeToString(t.header[1+idLength:]))[:idLength]
}

func (t sealedToken) deriveKeys(role *IAMRole) (tokenCipher cipher.AEAD, nonce []byte, secret Secret) {
	mac := hmac.New(sha512.New, []byte(role.tokenKey))
	mac.Write(t.header)
	derived := mac.Sum(nil)
	block, err := aes.NewCipher(derived[:tokenKeyBytes])
	if err == nil {
		tokenCipher, err = cipher.NewGCM(block)
	}
	if err != nil {
		panic(fmt.Sprintf("create the cipher of a session token: %v", err))
	}
	return tokenCipher, make([]byte, tokenCipher.NonceSize()), Secret(base32.StdEncoding.EncodeToString(derived[tokenKeyBytes:])[:secretLength])
}

// sealSession sets the AccessKeyID of session.
func sealSession(session *Session) (*Credentials, error) {
	plaintext, err := proto.Marshal(&accesspb.Session{
		Name: session.Name, Subject: session.Subject, Issuer: session.Issuer, ParentAuthorId: session.parentAuthorID,
		ExpiresUnixSeconds: session.Expires.Unix(), Policy: session.Policy.Document(),
	})
	if err != nil {
		return nil, err
	}
	salt := make([]byte, saltBytes)
	rand.Read(salt)
	sealed := sealedToken{header: append(append([]byte{tokenVersion}, session.Role.ID...), salt...)}
	tokenCipher, nonce, secret := sealed.deriveKeys(session.Role)
	session.AccessKeyID = sealed.formatAccessKeyID()
	token := tokenEncoding.EncodeToString(tokenCipher.Seal(sealed.header, nonce, plaintext, nil))
	if len(token) > MaxTokenLength {
		return nil, fmt.Errorf("the session's token would have %d characters, maximum %d", len(token), MaxTokenLength)
	}
	return &Credentials{Session: session, Secret: secret, Token: token}, nil
}

// openSession returns credentials without their Token.
func (t sealedToken) openSession(role *IAMRole) (*Credentials, error) {
	tokenCipher, nonce, secret := t.deriveKeys(role)
	var stored accesspb.Session
	plaintext, err := tokenCipher.Open(nil, nonce, t.ciphertext, nil)
	if err != nil || proto.Unmarshal(plaintext, &stored) != nil {
		return nil, fmt.Errorf("%w: it is incomplete or was modified", ErrInvalidToken)
	}
	return &Credentials{Secret: secret, Session: &Session{
		Role: role, AccessKeyID: t.formatAccessKeyID(), Name: stored.Name, Subject: stored.Subject, Issuer: stored.Issuer,
		Policy: policy.Load(stored.Policy), Expires: time.Unix(stored.ExpiresUnixSeconds, 0), parentAuthorID: stored.ParentAuthorId,
	}}, nil
}
