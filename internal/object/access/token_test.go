package access

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzToken checks that the role's key opens no other text than the tokens that it has sealed.
func FuzzToken(f *testing.F) {
	role := &IAMRole{ID: "AROA" + strings.Repeat("A", idLength-4), tokenKey: "key"}
	issued, err := sealSession(&Session{Role: role, Name: "session", Subject: "subject"})
	require.NoError(f, err)
	f.Add(issued.Token)
	f.Add("AQ")
	f.Fuzz(func(t *testing.T, token string) {
		sealed, err := decodeToken(token)
		var opened *Credentials
		if err == nil {
			require.Len(t, sealed.getRoleID(), idLength)
			opened, err = sealed.openSession(role)
		}
		if err != nil {
			require.ErrorIs(t, err, ErrInvalidToken)
			return
		}
		require.Equal(t, token, tokenEncoding.EncodeToString(append(sealed.header, sealed.ciphertext...)))
		require.Equal(t, []string{"session", "subject"}, []string{opened.Name, opened.Subject})
	})
}
