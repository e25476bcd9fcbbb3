package access

import (
	"bytes"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const testSecret = "CONFIDENTIAL"

func newTestTable() table {
	return table{"revoked": nil, "valid": {ID: "valid", Secret: testSecret, Role: ReadWrite, Buckets: []string{"genomes"}, Created: time.Unix(5, 0)}}
}

func TestKeyAllowsItsRoleOnItsBuckets(t *testing.T) {
	key := newTestTable()["valid"]
	assert.True(t, key.Allows(ReadOnly, "genomes"))
	assert.True(t, key.Allows(ReadWrite, "genomes"))
	assert.False(t, key.Allows(Admin, "genomes"))
	assert.False(t, key.Allows(ReadOnly, "genomes-2"))
	assert.False(t, key.Allows(ReadOnly, ""))
	assert.True(t, (&Key{Role: ReadOnly}).Allows(ReadOnly, "genomes-2"))
}

func TestSecretIsRedacted(t *testing.T) {
	key := newTestTable()["valid"]
	var output bytes.Buffer
	fmt.Fprintf(&output, "%v %+v %#v %s %q", key, key, key, key.Secret, key.Secret)
	for _, handler := range []slog.Handler{slog.NewTextHandler(&output, nil), slog.NewJSONHandler(&output, nil)} {
		slog.New(handler).Info("message", "key", key, "secret", key.Secret)
	}
	assert.NotContains(t, output.String(), testSecret)
}

func TestRevocationWinsInEitherMergeOrder(t *testing.T) {
	revoked := table{"valid": nil, "revoked": nil}
	assert.False(t, revoked.merge(newTestTable()))
	valid := newTestTable()
	assert.True(t, valid.merge(revoked))
	assert.Equal(t, revoked, valid)
}

func TestKeyringDependsOnTheClusterSecret(t *testing.T) {
	own, err := newKeyring([]byte("own"))
	require.NoError(t, err)
	foreign, err := newKeyring([]byte("foreign"))
	require.NoError(t, err)

	encrypted := own.encryptTable(newTestTable())
	assert.NotContains(t, string(encrypted), testSecret)
	decrypted, err := own.decryptTable(encrypted)
	require.NoError(t, err)
	assert.Equal(t, newTestTable(), decrypted)
	_, err = foreign.decryptTable(encrypted)
	assert.Error(t, err)

	assert.True(t, own.verifyID(own.generateID()))
	assert.False(t, own.verifyID(foreign.generateID()))
	assert.False(t, own.verifyID(""))
}

func FuzzDecodeTable(f *testing.F) {
	f.Add(newTestTable().encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if keys, err := decodeTable(encoded); err == nil {
			decoded, err := decodeTable(keys.encode())
			require.NoError(t, err)
			require.Equal(t, keys, decoded)
		}
	})
}
