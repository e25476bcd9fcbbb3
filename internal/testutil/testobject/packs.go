package testobject

import (
	"github.com/stretchr/testify/require"

	"skerry/internal/format/recordname"
	"skerry/internal/object/codec"
	"skerry/internal/storage/disk"
)

// ReadStored returns the record of one version of key. An empty versionID selects the current one.
func (f *Fixture) ReadStored(key, versionID string) *codec.ObjectRecord {
	f.Helper()
	value, err := f.Reader.Objects.ReadVersion(f.Ctx, Bucket, key, versionID, true)
	require.NoError(f, err)
	stored, err := codec.DecodeObject(value)
	require.NoError(f, err)
	return &stored
}

// CountExtents returns the number of distinct extents on the running servers, by the kind of their parents.
func (f *Fixture) CountExtents() map[recordname.Kind]int {
	f.Helper()
	counts, isCounted := map[recordname.Kind]int{}, map[disk.ExtentID]bool{}
	for index, node := range f.Cluster.Nodes {
		if node == nil {
			continue
		}
		for _, set := range node.Layout.Current().ListServerSets(index) {
			if store := node.Replicas.Store(set); store != nil {
				require.NoError(f, store.ScanExtentParents("", func(parent string, id disk.ExtentID) bool {
					if !isCounted[id] {
						isCounted[id] = true
						counts[recordname.GetKind(parent)]++
					}
					return true
				}))
			}
		}
	}
	return counts
}
