package health

import (
	"slices"
	"time"

	"skerry/internal/maintenance/pack"
)

// SpaceSummary relates the space that the disks use to the data that clients have stored, as of the disks' last checkpoints.
type SpaceSummary struct {
	// StoredBytes is the size of all objects, versions and parts.
	StoredBytes uint64 `json:"stored_bytes"`
	// RawBytesPerByte is the used space per stored byte, or 0 without data. It includes the dead bytes.
	RawBytesPerByte float64 `json:"raw_bytes_per_byte"`
	// DeadLogBytes is the raw size of the deleted content in the logs, and DeadAge the age of the oldest.
	DeadLogBytes uint64        `json:"dead_log_bytes"`
	DeadAge      time.Duration `json:"dead_age_ns"`
	// Packs omits those of the disks that are out of service.
	Packs pack.Stats `json:"packs"`
}

// summarizeSpace extrapolates each set from its complete disks, so that an outage or a rebuild does not look like a saving.
func summarizeSpace(disksBySet map[int]setDisks) (space SpaceSummary) {
	var rawBytes uint64
	for _, disks := range disksBySet {
		var storedSizes []uint64
		var usedBytes uint64
		hasCompleteDisk := slices.ContainsFunc(disks, (*DiskStatus).isComplete)
		for _, disk := range disks {
			space.DeadLogBytes += disk.DeadLogBytes
			space.Packs = space.Packs.Add(disk.Heal.Packs)
			space.DeadAge = max(space.DeadAge, disk.Heal.Space.DeadAge)
			if disk.isComplete() || !hasCompleteDisk && disk.isVoting() {
				storedSizes = append(storedSizes, disk.StoredBytes)
				usedBytes += disk.UsedBytes
			}
		}
		if len(storedSizes) > 0 {
			slices.Sort(storedSizes)
			space.StoredBytes += storedSizes[len(storedSizes)/2]
			rawBytes += usedBytes * uint64(len(disks)) / uint64(len(storedSizes))
		}
	}
	if space.StoredBytes > 0 {
		space.RawBytesPerByte = float64(rawBytes) / float64(space.StoredBytes)
	}
	return space
}
