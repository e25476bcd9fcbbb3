package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"skerry/internal/api/admin"
)

// FormatLocation shows one row per disk of an object's set.
func FormatLocation(location admin.ObjectLocation) string {
	var d document
	d.addRow("Object:", location.Bucket+"/"+location.Key)
	d.addRow("Set:", strconv.Itoa(location.Set))
	d.addRow("Lock holder:", location.Holder)
	d.addRow("Version:", describeVersion(location))
	if location.VersionID != "" {
		d.addRow("Version ID:", location.VersionID)
	}
	if location.RetentionMode != "" {
		d.addRow("Retention:", location.RetentionMode+" until "+formatTime(location.RetainUntil))
	}
	if location.HasLegalHold {
		d.addRow("Legal hold:", "ON")
	}
	if location.Found && !location.Deleted {
		d.addRow("Data:", describeData(location))
	}
	d.startSection("POSITION", "SERVER", "DISK", "DISK STATE", "RECORD", "EXTENT SHARDS")
	for _, disk := range location.Disks {
		d.addRow(strconv.Itoa(disk.Position), disk.Server, disk.Path, string(disk.DiskState), string(disk.State),
			countShardStates(location.Extents, disk.Position))
	}
	return d.String()
}

func describeVersion(location admin.ObjectLocation) string {
	version := location.Version
	if !location.Committed {
		version += " (commit not yet confirmed)"
	}
	switch {
	case !location.Found:
		return "none on any reachable disk"
	case location.IsDeleteMarker:
		return version + ", delete marker"
	case location.Deleted:
		return version + ", deleted"
	default:
		return fmt.Sprintf("%s, ETag %s, modified %s", version, location.ETag, formatTime(location.Modified))
	}
}

func describeData(location admin.ObjectLocation) string {
	switch {
	case location.ExtentsError != "":
		return "the extent list is unreadable: " + location.ExtentsError
	case location.SizeError != "":
		return location.SizeError
	case len(location.Extents) > 0 && location.Extents[0].PackedBytes > 0:
		pack := location.Extents[0]
		return fmt.Sprintf("%s in a pack of %s, readable from any %d shards", formatBytes(pack.PackedBytes), formatBytes(pack.Size), pack.DataShards)
	case len(location.Extents) > 0:
		size, dataShards := int64(0), 0
		for _, extent := range location.Extents {
			size, dataShards = size+extent.Size, max(dataShards, extent.DataShards)
		}
		return fmt.Sprintf("%s in %s, readable from any %d shards",
			formatBytes(size), formatQuantity(len(location.Extents), "extent"), dataShards)
	case location.InlineBytes == 0:
		return "empty"
	default:
		return fmt.Sprintf("%s in the record, readable from any %s",
			formatBytes(location.InlineBytes), formatQuantity(location.InlineDataShards, "shard"))
	}
}

func countShardStates(extents []admin.ExtentLocation, position int) string {
	counts := map[admin.ShardState]int{}
	for _, extent := range extents {
		if extent.FormerSet != nil {
			counts[admin.ShardState(fmt.Sprintf("still in set %d", *extent.FormerSet))]++
		} else if !slices.Contains(extent.PlaceholderPositions, position) {
			counts[extent.Shards[position]]++
		}
	}
	var terms []string
	for _, state := range slices.Sorted(maps.Keys(counts)) {
		terms = append(terms, fmt.Sprintf("%d %s", counts[state], state))
	}
	return cmp.Or(strings.Join(terms, ", "), "-")
}

func formatTime(instant time.Time) string {
	if instant.IsZero() {
		return "-"
	}
	return instant.UTC().Format(time.RFC3339)
}

// FormatLocks shows one row per lock.
func FormatLocks(locks admin.LockReport) string {
	var d document
	d.addLine("%s held, %d listed.", formatQuantity(locks.HeldCount, "lock"), len(locks.Locks))
	if len(locks.Locks) > 0 {
		d.startSection("HOLDER", "MODE", "AGE", "EXPIRES IN", "WAITERS", "RECENT WAITS", "TOTAL WAITS", "SET", "RESOURCE")
	}
	for _, lock := range locks.Locks {
		d.addRow(lock.Holder, lock.Mode, formatSeconds(lock.Age), formatSeconds(lock.ExpiresIn),
			formatCount(lock.WaiterCount), formatCount(lock.RecentWaits), formatCount(lock.TotalWaits), strconv.Itoa(lock.Set), lock.Resource)
	}
	d.addFailures(locks.Failures)
	return d.String()
}

// FormatUploads shows the open uploads of each bucket.
func FormatUploads(uploads admin.UploadReport) string {
	var d document
	d.addLine("%s in %s.", formatBytes(uploads.Bytes), formatQuantity(uploads.UploadCount, "open upload"))
	if len(uploads.Buckets) > 0 {
		d.startSection("BUCKET", "UPLOADS", "SIZE", "OLDEST")
	}
	for _, bucket := range uploads.Buckets {
		d.addRow(bucket.Bucket, formatCount(bucket.UploadCount), formatBytes(bucket.Bytes), formatTime(bucket.Oldest))
	}
	return d.String()
}
