package volume

import (
	"cmp"
	"fmt"

	"skerry/internal/storage/device"
	"skerry/internal/storage/media"
)

const mediaProbeFile = "log/media" + TemporarySuffix

// IsRotating reports whether the disk is a hard disk.
func (v *Volume) IsRotating() bool { return v.Device.Scheduler.IsRotating() }

// GetMedia returns media.HDD or media.SSD. The result does not change while the disk is open.
func (v *Volume) GetMedia() media.Type {
	if v.IsRotating() {
		return media.HDD
	}
	return media.SSD
}

// applyMedia configures the scheduler for the configured medium, or else for the stored one.
func (v *Volume) applyMedia() error {
	medium := v.options.Media
	if medium == media.Auto {
		if err := v.measureMediaOnce(); err != nil {
			return err
		}
		// Treating an SSD as a hard disk costs some speed, whereas the reverse overloads the disk.
		medium = cmp.Or(v.identity.current.Load().media, media.HDD)
	}
	v.Device.Scheduler.SetRotating(medium == media.HDD)
	return nil
}

// measureMediaOnce stores the medium in the identity file, unless it is there or the disk is too full to measure it.
func (v *Volume) measureMediaOnce() error {
	content := *v.identity.current.Load()
	probeSize := media.ComputeProbeSize(v.Space.capacity.Load())
	if content.media != "" || v.Space.GetAvailable(Compaction) < probeSize {
		return nil
	}
	var err error
	content.media, err = media.Measure(v.Device.StoredFS, v.ResolvePath(mediaProbeFile), probeSize)
	if device.IsOutOfSpace(err) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("measure the medium: %w", err)
	}
	v.Logger.Info("measured the disk's medium", "media", content.media)
	return v.writeIdentity(&content)
}
