package record

// The records that describe the cluster itself. The layout names their sets.
const (
	LayoutName   = "T"
	KeyTableName = "K"
)

// IsClusterMetadata reports whether k may use the reserve of a full disk. Otherwise
// a full cluster could not add the servers that would give it space.
func (k Key) IsClusterMetadata() bool { return k.Name == LayoutName || k.Name == KeyTableName }
