package quorum

import "skerry/internal/format/diskset"

// Package diskset describes these types and constants.
type (
	Mask        = diskset.Mask
	Incarnation = diskset.Incarnation
	DiskEpochs  = diskset.DiskEpochs
	SetState    = diskset.SetState
)

const (
	MaxDiskCount = diskset.MaxDiskCount
	TokenStep    = diskset.TokenStep
)

// MaskOf returns the mask that contains only position.
func MaskOf(position int) Mask { return diskset.MaskOf(position) }
