package disk

import (
	"cmp"
	"fmt"

	"skerry/internal/storage/device"
	"skerry/internal/storage/media"
)

const mediaProbeFile = "log/media" + temporarySuffix

// GetMedia returns media.HDD or media.SSD. The result does not change while the disk is open.
func (s *Store) GetMedia() media.Type {
	if s.IsRotating() {
		return media.HDD
	}
	return media.SSD
}

// applyMedia configures the scheduler for the configured medium, or else for the stored one.
func (s *Store) applyMedia() error {
	medium := s.options.Media
	if medium == media.Auto {
		if err := s.measureMediaOnce(); err != nil {
			return err
		}
		// Treating an SSD as a hard disk costs some speed, whereas the reverse overloads the disk.
		medium = cmp.Or(s.identity.current.Load().media, media.HDD)
	}
	s.device.Scheduler.SetRotating(medium == media.HDD)
	return nil
}

// measureMediaOnce stores the medium in the identity file, unless it is there or the disk is too full to measure it.
func (s *Store) measureMediaOnce() error {
	content := *s.identity.current.Load()
	probeSize := media.ComputeProbeSize(s.space.capacity.Load())
	if content.media != "" || s.space.getAvailable(true) < probeSize {
		return nil
	}
	var err error
	content.media, err = media.Measure(s.device.StoredFS, s.resolvePath(mediaProbeFile), probeSize)
	if isOutOfSpace(err) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("measure the medium: %w", err)
	}
	s.options.Logger.Info("measured the disk's medium", "media", content.media)
	return s.writeIdentity(&content)
}

// removeMediaProbe deletes the file of a measurement that a crash has interrupted.
func (s *Store) removeMediaProbe() error {
	return device.IgnoreNotExist(s.device.StoredFS.Remove(s.resolvePath(mediaProbeFile)))
}
