package config

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"go.yaml.in/yaml/v3"

	"skerry/internal/cluster/topology"
	"skerry/internal/format"
	"skerry/internal/storage/encryption"
)

// FileName is the name under which `skerry init` writes the configuration.
const FileName = "cluster.yaml"

// LabelLocalGroups divides the results of ListLocalGroups, in order, among the rack labels of patterns.
func LabelLocalGroups(groups []ServerGroup, patterns Patterns) error {
	racks, err := assignRacks(patterns, len(groups))
	for index, rack := range racks {
		if rack != "" {
			groups[index].Racks = Patterns{rack}
		}
	}
	return err
}

// ListLocalGroups describes servers on 127.0.0.1 with consecutive port pairs
// and disk directories beside the configuration file.
func ListLocalGroups(serverCount, disksPerServer, basePort int) []ServerGroup {
	groups := make([]ServerGroup, serverCount)
	for index := range groups {
		groups[index] = ServerGroup{
			Hosts:    Patterns{"127.0.0.1"},
			S3Port:   basePort + 2*index,
			PeerPort: basePort + 2*index + 1,
			Disks:    Patterns{fmt.Sprintf("%s/disk{0...%d}", topology.FormatServerName(index), disksPerServer-1)},
		}
	}
	return groups
}

// Generate completes the description of a new cluster. It adds the identity,
// the layout, the peer secret and, unless f has them, the placement key and the root access key.
func (f *File) Generate(baseDirectory string) (*Config, error) {
	f.Version = FormatVersion
	f.ClusterID = generateHex(16)
	f.InitialFormatVersion = cmp.Or(f.InitialFormatVersion, int(format.Newest))
	f.Layout.Version = topology.SlotTableVersion
	f.Layout.PlacementKey = cmp.Or(f.Layout.PlacementKey, generateHex(placementKeyBytes))
	generated := generateCredentials()
	f.Secrets = Secrets{
		ClusterSecret: generateHex(clusterSecretBytes),
		AccessKey:     cmp.Or(f.Secrets.AccessKey, generated.AccessKey),
		SecretKey:     cmp.Or(f.Secrets.SecretKey, generated.SecretKey),
	}
	if f.RequireEncryption {
		f.Secrets.EncryptionKey = generateHex(encryption.KeySize)
	}
	servers, err := f.resolveServers(baseDirectory)
	if err != nil {
		return nil, err
	}
	// With no more servers than a set has disks, each set is on all of them.
	if len(servers) > topology.MaxSetSize {
		var racks []string
		for _, server := range servers {
			racks = append(racks, server.Rack)
		}
		f.Layout.ServerOrder = topology.OrderByRack(0, racks)
	}
	layout, err := f.Layout.buildTopology(servers)
	if err != nil {
		return nil, err
	}
	f.Layout.Parity = layout.Geometry.ParityCount
	f.Layout.Slots = layout.ListDefaultSlotRanges()
	f.Layout.Checksum = computeLayoutChecksum(layout)
	return f.Resolve(baseDirectory)
}

// Encode returns f as commented YAML.
func (f *File) Encode() ([]byte, error) {
	var root yaml.Node
	if err := root.Encode(f); err != nil {
		return nil, err
	}
	comments := map[string]string{
		"version":                "Skerry cluster configuration. Every server needs the same copy, with mode 0600.",
		"initial_format_version": "Do not edit. `skerry upgrade finalize` records later versions on the disks.",
		"servers":                "Servers are named server0, server1, ... in this order. Change their number only with `skerry cluster`.",
		"secrets":                "Keep a backup. Without encryption_key, if there is one, all data is lost.",
		"layout":                 "Determines where objects are stored. Do not edit.",
	}
	for pair := range slices.Chunk(root.Content, 2) {
		key, value := pair[0], pair[1]
		key.HeadComment = comments[key.Value]
		if key.Value == "servers" && len(value.Content) > 1 {
			for _, group := range value.Content {
				group.Style = yaml.FlowStyle
			}
		}
	}
	return encodeNode(&root)
}

func encodeNode(root *yaml.Node) ([]byte, error) {
	var output bytes.Buffer
	encoder := yaml.NewEncoder(&output)
	encoder.SetIndent(2)
	err := errors.Join(encoder.Encode(root), encoder.Close())
	return output.Bytes(), err
}

// Create durably writes f to a new file with mode 0600. It fails with
// fs.ErrExist if path exists.
func (f *File) Create(path string) error {
	content, err := f.Encode()
	if err != nil {
		return err
	}
	return createFile(path, content)
}

func createFile(path string, content []byte) error {
	output, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = output.Write(content)
	if err := errors.Join(err, output.Sync(), output.Close(), syncDirectory(filepath.Dir(path))); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func generateHex(byteCount int) string {
	random := make([]byte, byteCount)
	rand.Read(random)
	return hex.EncodeToString(random)
}
