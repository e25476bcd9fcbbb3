package object

import (
	"context"
	"errors"
	"time"

	"skerry/internal/kv/client"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
	"skerry/internal/object/event"
	"skerry/internal/object/s3error"
)

// intentTimeTolerance covers the difference between the set's time at a gateway and at a holder.
const intentTimeTolerance = time.Second

// ResolveIntent returns an event for each existing result that the write of intent would have had, unless
// that result is older than intent. An equal write of another request may have produced it, so the events name no requester.
func (s *Store) ResolveIntent(ctx context.Context, intent event.Event) (events []event.Event, err error) {
	key, minTime := s.LocateObject(intent.Bucket, intent.Key), intent.Time.Add(-intentTimeTolerance)
	intent.Requester = event.Requester{}
	current, exists, err := s.records.GetLatest(ctx, key)
	if err != nil {
		return nil, err
	}
	switch isDeletion := !intent.Type.IsCreation() && !intent.Type.IsMarker(); {
	case isDeletion && intent.VersionID != "":
		if exists, err = s.hasVersion(ctx, intent); err != nil || exists {
			return nil, err
		}
		intent.Sequencer = event.Sequencer{Revision: current.Revision}
		return []event.Event{intent}, nil
	case current.HasVersions() && !isDeletion:
		return s.findCreatedVersions(ctx, intent, minTime)
	case current.HasVersions() || current.ModTime.Before(minTime) || exists != intent.Type.IsCreation() || current.ETag != intent.ETag || intent.Type.IsMarker():
		return nil, nil
	}
	intent.Time, intent.Sequencer = current.ModTime, event.Sequencer(client.GetCurrentOrder(&current))
	return []event.Event{intent}, nil
}

func (s *Store) hasVersion(ctx context.Context, intent event.Event) (bool, error) {
	_, err := s.getObject(ctx, intent.Bucket, intent.Key, intent.VersionID, false)
	switch {
	case err == nil || errors.Is(err, s3error.ErrDeleteMarker):
		return true, nil
	case errors.Is(err, s3error.ErrNoSuchVersion) || errors.Is(err, s3error.ErrNoSuchBucket):
		return false, nil
	}
	return false, err
}

// findCreatedVersions is ResolveIntent for a versioned key, where the result may have become noncurrent.
func (s *Store) findCreatedVersions(ctx context.Context, intent event.Event, minTime time.Time) (events []event.Event, err error) {
	// Without its own set, the listing would fail while any other set is unavailable.
	request := VersionListRequest{Bucket: intent.Bucket, Prefix: intent.Key, Sets: codec.ListKeySets(s.layout.Current(), intent.Bucket, intent.Key)}
	for request.Limit = 16; ; request.Limit = codec.MaxPageEntries {
		listing, err := s.ListVersions(ctx, request)
		if err != nil && !errors.Is(err, s3error.ErrNoSuchBucket) {
			return nil, err
		}
		for _, version := range listing.Versions {
			if version.Key != intent.Key || version.ModTime.Before(minTime) {
				return events, nil
			}
			if version.IsDeleteMarker != intent.Type.IsMarker() || version.ETag != intent.ETag {
				continue
			}
			order := client.GetLowestOrder(version.Version.ID)
			if version.IsLatest {
				order = client.GetCurrentOrder(&record.Value{Revision: version.Revision, Version: version.Version})
			}
			found := intent
			found.Time, found.VersionID, found.Sequencer = version.ModTime, version.Version.FormatID(), event.Sequencer(order)
			events = append(events, found)
		}
		if !listing.Truncated {
			return events, nil
		}
		request.KeyMarker, request.VersionMarker = listing.NextKeyMarker, listing.NextVersionMarker
	}
}
