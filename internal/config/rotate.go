package config

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"go.yaml.in/yaml/v3"

	"skerry/internal/storage/encryption"
)

var errRotationInProgress = errors.New("its previous rotation is unfinished; run `skerry secret retire` first")

// RotateRootKey generates a root key and keeps the current one as the previous one.
func (s *Secrets) RotateRootKey() error {
	if s.Previous.AccessKey != "" {
		return fmt.Errorf("root key: %w", errRotationInProgress)
	}
	s.Previous.AccessKey = s.AccessKey
	s.Previous.SecretKey = s.SecretKey
	generated := generateCredentials()
	s.AccessKey = generated.AccessKey
	s.SecretKey = generated.SecretKey
	return nil
}

// RotateClusterSecret generates a cluster secret and keeps the current one as the previous one.
func (s *Secrets) RotateClusterSecret() error {
	if s.Previous.ClusterSecret != "" {
		return fmt.Errorf("cluster secret: %w", errRotationInProgress)
	}
	s.Previous.ClusterSecret = s.ClusterSecret
	s.ClusterSecret = generateHex(clusterSecretBytes)
	return nil
}

// RotateEncryptionKey generates an encryption key and keeps any current one as the previous one.
func (s *Secrets) RotateEncryptionKey() error {
	if s.Previous.EncryptionKey != "" {
		return fmt.Errorf("encryption key: %w", errRotationInProgress)
	}
	s.Previous.EncryptionKey = s.EncryptionKey
	s.EncryptionKey = generateHex(encryption.KeySize)
	return nil
}

// EditSecrets applies edit to the secrets of the file at path, and replaces the file atomically
// and durably. It keeps the other sections with their comments, and the file's mode and owner.
func EditSecrets(path string, edit func(*Secrets) error) error {
	return editSections(path, func(name string, value *yaml.Node) error {
		if name != "secrets" {
			return nil
		}
		return editSecretsNode(value, edit)
	})
}

// editSections applies edit to each top-level field of the file at path.
func editSections(path string, edit func(name string, value *yaml.Node) error) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if _, err := Parse(content, path); err != nil {
		return err
	}
	var document yaml.Node
	if err := yaml.Unmarshal(content, &document); err != nil {
		return err
	}
	for pair := range slices.Chunk(document.Content[0].Content, 2) {
		if err := edit(pair[0].Value, pair[1]); err != nil {
			return err
		}
	}
	if content, err = encodeNode(&document); err != nil {
		return err
	}
	if _, err := Parse(content, path); err != nil {
		return fmt.Errorf("the edit would make the file invalid: %w", err)
	}
	return replaceFile(path, content)
}

func editSecretsNode(node *yaml.Node, edit func(*Secrets) error) error {
	var secrets Secrets
	if err := node.Decode(&secrets); err != nil {
		return err
	}
	if err := edit(&secrets); err != nil {
		return err
	}
	return node.Encode(secrets)
}

func replaceFile(path string, content []byte) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	original, err := os.Stat(path)
	if err != nil {
		return err
	}
	temporaryPath := path + "." + generateHex(4) + ".tmp"
	if err := createFile(temporaryPath, content); err != nil {
		return err
	}
	// The server's user must still be able to read a file that root has edited.
	owner := original.Sys().(*syscall.Stat_t)
	err = errors.Join(os.Chown(temporaryPath, int(owner.Uid), int(owner.Gid)), os.Chmod(temporaryPath, original.Mode()))
	if err == nil {
		err = os.Rename(temporaryPath, path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(temporaryPath))
	}
	return syncDirectory(filepath.Dir(path))
}
