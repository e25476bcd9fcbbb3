package codec

import (
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/base/wire"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
)

func TestQuotaHasStableEncoding(t *testing.T) {
	meta := []byte{1, 0xe8, 0x07}
	require.Equal(t, meta, EncodeQuotaMeta(1000))
	maxBytes, err := DecodeQuotaMeta(meta)
	require.NoError(t, err)
	require.EqualValues(t, 1000, maxBytes)
	_, err = DecodeQuotaMeta(meta[:2])
	require.ErrorIs(t, err, wire.ErrMalformed)
}

func TestConfigurationHasStableEncoding(t *testing.T) {
	meta := []byte{1, 7}
	require.Equal(t, meta, EncodeConfigurationMeta(7))
	stored, err := DecodeConfiguration(recordname.KindCORS, record.Value{ETag: "revision", Meta: meta, Data: []byte("rules")})
	require.NoError(t, err)
	require.Equal(t, ConfigurationRecord{Generation: 7, Document: []byte("rules"), Revision: "revision"}, stored)
	_, err = DecodeConfiguration(recordname.KindCORS, record.Value{Meta: meta[:1]})
	require.ErrorIs(t, err, wire.ErrMalformed)
}
