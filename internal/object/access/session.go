package access

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"skerry/internal/kv/sendtime"
)

const (
	// sessionCacheBytes holds about 15,000 sessions without a policy. Any other token costs one decryption.
	sessionCacheBytes = 32 << 20
	// A cached session takes about sessionBytes, and sessionBytesPerCharacter for each character of its token.
	sessionBytes, sessionBytesPerCharacter = 1024, 6
)

// ErrExpiredToken reports a temporary credential whose Expires has passed.
var ErrExpiredToken = errors.New("the session token has expired")

// IssueCredentials returns a temporary access key for session, and performs no I/O. The caller has checked the role's trust policy.
// The session ends after duration, and together with parent, the key that assumes the role. That is nil for a web identity.
func (s *KeyStore) IssueCredentials(session Session, parent *Key, duration time.Duration) (*Credentials, error) {
	if duration > session.Role.MaxDuration {
		panic(fmt.Sprintf("session of role=%q has duration=%v, maximum %v", session.Role.Name, duration, session.Role.MaxDuration))
	}
	session.Expires = s.getTime().Add(duration).Truncate(time.Second)
	if parent != nil {
		session.Subject, session.parentAuthorID = parent.ID, s.GetAuthorID(Caller{Key: parent})
		if !parent.Expires.IsZero() && parent.Expires.Before(session.Expires) {
			session.Expires = parent.Expires
		}
	}
	return sealSession(&session)
}

// LookupCaller is LookupKey for an access key that is temporary if token is not empty. It also returns the key's secret.
func (s *KeyStore) LookupCaller(ctx context.Context, accessKeyID, token string) (Caller, Secret, error) {
	if token == "" {
		key, err := s.LookupKey(ctx, accessKeyID)
		if err == nil {
			return Caller{Key: key}, key.Secret, nil
		}
		if errors.Is(err, ErrUnknownKey) && strings.HasPrefix(accessKeyID, temporaryIDPrefix) {
			err = fmt.Errorf("%w: a temporary key needs its session token", err)
		}
		return Caller{}, "", err
	}
	credentials, err := s.openToken(ctx, token)
	switch {
	case err != nil:
		return Caller{}, "", err
	case credentials.AccessKeyID != accessKeyID:
		return Caller{}, "", fmt.Errorf("%w: it belongs to another access key", ErrInvalidToken)
	case s.HasExpired(credentials.Expires):
		return Caller{}, "", ErrExpiredToken
	}
	caller := Caller{Session: credentials.Session}
	if _, err := s.RecheckCaller(ctx, caller); err != nil {
		return Caller{}, "", err
	}
	return caller, credentials.Secret, nil
}

// openToken returns the content of token, which may have expired or been revoked.
func (s *KeyStore) openToken(ctx context.Context, token string) (*Credentials, error) {
	if credentials, found := s.sessions.Get(token); found {
		return credentials, nil
	}
	sealed, err := decodeToken(token)
	if err != nil {
		return nil, err
	}
	roleID := sealed.getRoleID()
	if !strings.HasPrefix(roleID, roleIDPrefix) || !s.store.keyring.verifyID(roleID) {
		return nil, fmt.Errorf("%w: this cluster has not issued it", ErrInvalidToken)
	}
	role, err := s.lookUpRoleID(ctx, roleID)
	if err != nil {
		return nil, err
	}
	credentials, err := sealed.openSession(role)
	if err != nil {
		return nil, err
	}
	credentials.parentKeyID = s.findAuthorKeyID(credentials.parentAuthorID)
	s.sessions.Set(strings.Clone(token), credentials, int64(sessionBytes+sessionBytesPerCharacter*len(token)))
	return credentials, nil
}

func (s *KeyStore) lookUpRoleID(ctx context.Context, id string) (*IAMRole, error) {
	entry, err := s.lookUpEntry(ctx, id)
	if errors.Is(err, ErrUnknownKey) || err == nil && entry.iamRole == nil {
		return nil, fmt.Errorf("%w: its role has been deleted", ErrUnknownKey)
	}
	if err != nil {
		return nil, err
	}
	return entry.iamRole, nil
}

// canRevoke reports whether RecheckCaller needs a recent key table.
func (s *KeyStore) canRevoke(caller Caller) bool {
	return caller.Session != nil || caller.Key != nil && s.isRevocable(caller.Key)
}

// RecheckCaller returns ErrUnknownKey if the key of caller, or the role or the parent key of its session, has been revoked.
// Success holds until validUntil, a value of stall.Monitor.Now. It ignores the expiry of a session, which a running request outlasts.
func (s *KeyStore) RecheckCaller(ctx context.Context, caller Caller) (validUntil time.Duration, err error) {
	if !s.canRevoke(caller) {
		return sendtime.NoDeadline, s.checkRevocation(ctx, caller)
	}
	for { // It repeats only if a refresh has ended meanwhile.
		used := s.snapshot.Load()
		if err := s.checkRevocation(ctx, caller); err != nil || used == s.snapshot.Load() {
			return used.readAt.GetMonitorTime() + MaxRevocationDelay, err
		}
	}
}

func (s *KeyStore) checkRevocation(ctx context.Context, caller Caller) (err error) {
	if caller.Key != nil {
		_, err = s.LookupKey(ctx, caller.Key.ID)
	}
	if caller.Session == nil {
		return err
	}
	if _, err = s.lookUpRoleID(ctx, caller.Session.Role.ID); err != nil || caller.Session.Issuer != "" {
		return err
	}
	if _, err = s.LookupKey(ctx, caller.Session.parentKeyID); errors.Is(err, ErrUnknownKey) {
		return fmt.Errorf("%w: the key that assumed its role has been revoked or has expired", ErrUnknownKey)
	}
	return err
}
