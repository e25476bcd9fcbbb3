package access

import (
	"bytes"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"skerry/internal/base/wire"
	"skerry/internal/format"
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

func newTestKeyring(t *testing.T, version format.Version, idKey string, secrets ...string) keyring {
	var clusterSecrets [][]byte
	for _, secret := range secrets {
		clusterSecrets = append(clusterSecrets, []byte(secret))
	}
	k, err := newKeyring(format.NewGate(version), clusterSecrets, []byte(idKey))
	require.NoError(t, err)
	return k
}

func TestKeyringDependsOnTheClusterSecret(t *testing.T) {
	for version := format.OldestWritable; version <= format.Newest; version++ {
		own := newTestKeyring(t, version, "own", "old")
		rotating := newTestKeyring(t, version, "own", "new", "old")
		foreign := newTestKeyring(t, version, "foreign", "foreign")
		for _, writer := range []keyring{own, rotating} {
			encrypted, err := writer.encryptTable(newTestTable())
			require.NoError(t, err)
			assert.NotContains(t, string(encrypted), testSecret)
			for _, reader := range []keyring{own, rotating} {
				decrypted, err := reader.decryptTable(encrypted)
				require.NoError(t, err)
				assert.Equal(t, newTestTable(), decrypted)
				assert.True(t, reader.verifyID(writer.generateID(keyIDPrefix)))
			}
			_, err = foreign.decryptTable(encrypted)
			assert.ErrorIs(t, err, ErrWrongSecret)
		}
		assert.False(t, own.verifyID(foreign.generateID(keyIDPrefix)))
		assert.False(t, own.verifyID(""))
	}
}

func TestUnknownFieldSurvivesARewrite(t *testing.T) {
	newer := newTestTable()
	newer["valid"].unknownFields = protowire.AppendVarint(protowire.AppendTag(nil, 1000, protowire.VarintType), 7)
	encoded, err := newer.encode()
	require.NoError(t, err)
	decoded, err := decodeTable(encoded)
	require.NoError(t, err)
	assert.Equal(t, newer, decoded)
}

// version1Table is newTestTable in the encoding of format version 1.
var version1Table = slices.Concat([]byte("\x02\x07revoked\x00\x05valid\x01"), []byte{byte(ReadWrite)}, wire.AppendString(nil, testSecret), []byte("\x00\x05\x01\x07genomes"))

func TestTableAndIDOfFormatVersion1OutlastTheStartOfARotation(t *testing.T) {
	writer := newTestKeyring(t, format.Newest, "own", "old").secrets[0]
	header := []byte{byte(format.Version1)}
	encrypted := append(header, writer.cipher.Seal(nil, nil, version1Table, header)...)
	reader := newTestKeyring(t, format.Newest, "own", "new", "old")
	decrypted, err := reader.decryptTable(encrypted)
	require.NoError(t, err)
	assert.Equal(t, newTestTable(), decrypted)
	assert.True(t, reader.verifyID(writer.idSigner.signID("SK23456723456")))
}

// encodeVersion1Table is the encoder of commit 586ee3e.
func encodeVersion1Table(keys table) []byte {
	b := wire.AppendInt(nil, len(keys))
	for _, id := range slices.Sorted(maps.Keys(keys)) {
		key := keys[id]
		b = wire.AppendBool(wire.AppendString(b, id), key != nil)
		if key == nil {
			continue
		}
		b = wire.AppendString(append(b, byte(key.Role)), string(key.Secret))
		b = wire.AppendUvarint(wire.AppendString(b, key.Description), uint64(key.Created.Unix()))
		b = wire.AppendInt(b, len(key.Buckets))
		for _, bucket := range key.Buckets {
			b = wire.AppendString(b, bucket)
		}
	}
	return b
}

func FuzzDecodeVersion1Table(f *testing.F) {
	require.Equal(f, version1Table, encodeVersion1Table(newTestTable()))
	f.Add(version1Table)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if keys, err := decodeVersion1Table(encoded); err == nil {
			for id, key := range keys {
				require.True(t, key == nil || key.ID == id && key.Role <= Admin, "id=%q", id)
			}
			decoded, err := decodeVersion1Table(encodeVersion1Table(keys))
			require.NoError(t, err)
			require.Equal(t, keys, decoded)
		}
	})
}
