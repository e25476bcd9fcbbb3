package access

import (
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"skerry/internal/format"
	"skerry/internal/object/access/accesspb"
	"skerry/internal/storage/encryption"
)

// keyring holds the cryptographic keys of the key table and of key IDs.
type keyring struct {
	gate *format.Gate
	// secrets has the keys of the current cluster secret, then those of the previous one.
	secrets []secretKeys
	// idSigner signs new IDs. It does not change with the cluster secret.
	idSigner idSigner
}

// secretKeys are derived from one cluster secret.
type secretKeys struct {
	cipher cipher.AEAD
	// idSigner verifies the IDs of format version 1.
	idSigner idSigner
}

func newKeyring(gate *format.Gate, clusterSecrets [][]byte, idKey []byte) (keyring, error) {
	if len(clusterSecrets) == 0 || len(idKey) == 0 {
		return keyring{}, errors.New("cluster secret or ID key is missing")
	}
	k := keyring{gate: gate, idSigner: idKey}
	for _, secret := range clusterSecrets {
		derived, err := hkdf.Key(sha256.New, secret, nil, "skerry access keys", 2*encryption.KeySize)
		if err != nil {
			return keyring{}, err
		}
		secretCipher, err := encryption.NewAEAD(derived[:encryption.KeySize])
		if err != nil {
			return keyring{}, err
		}
		k.secrets = append(k.secrets, secretKeys{cipher: secretCipher, idSigner: derived[encryption.KeySize:]})
	}
	return k, nil
}

// encryptTable returns a record's data. Its first byte is the format version of the encoding.
func (k keyring) encryptTable(t table) ([]byte, error) {
	header := []byte{byte(format.Version2)}
	plaintext, err := t.encode()
	if err != nil {
		return nil, err
	}
	dataKey := encryption.GenerateDataKey()
	dataCipher, err := encryption.NewAEAD(dataKey)
	if err != nil {
		return nil, err
	}
	// During a rotation, a server that has only one of the two secrets can read the table.
	envelope := &accesspb.EncryptedTable{Ciphertext: dataCipher.Seal(nil, nil, plaintext, header)}
	for _, secret := range k.secrets {
		envelope.WrappedDataKeys = append(envelope.WrappedDataKeys, secret.cipher.Seal(nil, nil, dataKey, header))
	}
	return proto.MarshalOptions{}.MarshalAppend(header, envelope)
}

func (k keyring) decryptTable(encrypted []byte) (table, error) {
	if len(encrypted) == 0 {
		return nil, errors.New("key table record is empty")
	}
	header, body := encrypted[:1], encrypted[1:]
	switch version := format.Version(header[0]); version {
	case format.Version1:
		plaintext, err := k.openAny([][]byte{body}, header)
		if err != nil {
			return nil, err
		}
		return decodeVersion1Table(plaintext)
	case format.Version2:
		plaintext, err := k.openEnvelope(body, header)
		if err != nil {
			return nil, err
		}
		return decodeTable(plaintext)
	default:
		return nil, fmt.Errorf("key table has %w %d", format.ErrUnsupported, version)
	}
}

func (k keyring) openEnvelope(encoded, header []byte) ([]byte, error) {
	var envelope accesspb.EncryptedTable
	if err := proto.Unmarshal(encoded, &envelope); err != nil {
		return nil, err
	}
	dataKey, err := k.openAny(envelope.WrappedDataKeys, header)
	if err != nil {
		return nil, err
	}
	dataCipher, err := encryption.NewAEAD(dataKey)
	if err != nil {
		return nil, err
	}
	return dataCipher.Open(nil, nil, envelope.Ciphertext, header)
}

// openAny decrypts the first of ciphertexts that is encrypted under one of the cluster secrets.
func (k keyring) openAny(ciphertexts [][]byte, header []byte) ([]byte, error) {
	for _, ciphertext := range ciphertexts {
		for _, secret := range k.secrets {
			if plaintext, err := secret.cipher.Open(nil, nil, ciphertext, header); err == nil {
				return plaintext, nil
			}
		}
	}
	return nil, ErrWrongSecret
}
