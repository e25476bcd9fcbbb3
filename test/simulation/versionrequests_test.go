package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"skerry/internal/format/revisioned"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/object"
	"skerry/internal/object/codec"
	"skerry/internal/object/s3error"
	"skerry/test/history/versions"
)

const (
	maxRemovalCount = 20
	maxPageSize     = codec.MaxPageEntries
)

func listVersionRequestKinds() []requestKind {
	return []requestKind{
		{8, (*client).putObject},
		{8, (*client).readVersion},
		{6, (*client).removeVersion},
		{1, (*client).removeSomeVersions},
		{2, (*client).expireVersions},
		{2, (*client).listVersionsOfKey},
		{2, (*client).listVersionsOfGroups},
		{2, (*client).tagVersion},
		{2, (*client).copyVersion},
	}
}

func (c *client) sendVersionRequest(key objectKey) {
	if c.random.drawBool(0.1) {
		key.group = temporaryGroup
	}
	listVersionRequestKinds()[c.random.drawIndex(c.plan.versions.requestWeights)].send(c, key)
}

// rememberVersions makes the versions in the response to op available to later requests.
func (w *workload) rememberVersions(op operation) {
	found := op.entries
	if op.kind != removeVersions && len(op.versionIDs) > 0 && (op.outcome == succeeded || op.kind == readObject) {
		found = []versions.Entry{{Version: versions.Version{ID: op.versionIDs[0], ETag: op.etag}}}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, entry := range found {
		known := w.knownVersions[op.key]
		index, isKnown := slices.BinarySearchFunc(known, entry.ID, func(v versions.Version, id string) int { return cmp.Compare(v.ID, id) })
		if isKnown {
			known[index] = entry.Version
		} else if entry.ID != "" {
			w.knownVersions[op.key] = slices.Insert(known, index, entry.Version)
		}
	}
}

// drawVersion prefers the newest versions of key. It may return one that has been removed.
func (c *client) drawVersion(key objectKey) versions.Version {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	known, null := c.knownVersions[key], versions.Version{ID: versions.NullID}
	if len(known) > 0 && known[len(known)-1].ID == versions.NullID {
		known, null = known[:len(known)-1], known[len(known)-1]
	}
	if len(known) == 0 || c.random.drawBool(0.12) {
		return null
	}
	age := drawElement(c.random, 0, 0, 1, 2, c.random.IntN(8), c.random.IntN(len(known)))
	return known[max(0, len(known)-1-age)]
}

// ignoreDeleteMarker makes the read of a delete marker by its ID a success without an ETag.
func ignoreDeleteMarker(err error) error {
	if errors.Is(err, s3error.ErrDeleteMarker) {
		return nil
	}
	return err
}

// recordRead records a GET or a HEAD, which has named op.versionIDs if that is set.
func (c *client) recordRead(op operation, info codec.Info, err error) {
	if err == nil || info.IsDeleteMarker {
		id := cmp.Or(info.VersionID, versions.NullID)
		if op.kind == readVersion && id != op.versionIDs[0] || info.IsDeleteMarker != (info.ETag == absent) {
			c.reportViolation("versions: %v returned %+v", op, info)
		}
		op.versionIDs, op.etag = []string{id}, info.ETag
	}
	if len(info.Tags) > 0 {
		op.tag = info.Tags[0].Value
	}
	op.namesVersion, op.protection = true, c.convertProtection(info.Protection)
	c.recordOperation(op, err)
}

func (c *client) readVersion(key objectKey) {
	id := c.drawVersion(key).ID
	op := operation{kind: readVersion, key: key, versionFields: versionFields{versionIDs: []string{id}}}
	if c.random.drawBool(0.8) {
		c.downloadVersion(op, id)
		return
	}
	op.call = c.takeInstant()
	info, err := callServer(c, "StatVersion", func(ctx context.Context, gateway *process) (codec.Info, error) {
		info, err := gateway.Objects.StatVersion(ctx, key.getBucket(), key.String(), id)
		return info, ignoreDeleteMarker(err)
	})
	c.recordRead(op, info, err)
}

func (c *client) downloadVersionsOfKey(key objectKey) {
	for _, listed := range c.listAllVersions(key, key.String(), maxPageSize) {
		c.downloadVersion(operation{kind: readVersion, key: key, versionFields: versionFields{versionIDs: []string{listed.VersionID}}}, listed.VersionID)
	}
}

func (c *client) downloadAllVersions() {
	for _, key := range c.listKeys(temporaryGroup) {
		c.downloadVersionsOfKey(key)
	}
}

func (c *client) removeVersion(key objectKey) { c.removeVersionByID(key, c.drawVersion(key).ID) }

func (c *client) removeVersionByID(key objectKey, id string) {
	ids := []string{id}
	op := newRemoval(key, ids)
	op.bypassesGovernance = c.drawBypass()
	_ = c.sendMutation("DeleteVersion", op, func(ctx context.Context, gateway *process) ([]string, error) {
		_, err := gateway.Objects.DeleteVersion(ctx, key.getBucket(), object.DeleteEntry{Key: key.String(), VersionID: id, BypassesGovernance: op.bypassesGovernance})
		return ids, err
	})
}

func newRemoval(key objectKey, ids []string) operation {
	return operation{kind: removeVersions, key: key, versionFields: versionFields{versionIDs: ids}}
}

func (c *client) removeSomeVersions(key objectKey) {
	c.removeListedVersions(key, drawElement(c.random, 0.3, 0.3, 1))
}

func runStepAtOnce(ctx context.Context, _, _ int, step func(context.Context) error) error {
	return step(ctx)
}

// removeListedVersions removes each version of key with the given probability, by DeleteObjects.
func (c *client) removeListedVersions(key objectKey, probability float64) {
	var selectedIDs []string
	for _, listed := range c.listAllVersions(key, key.String(), maxPageSize) {
		if c.random.drawBool(probability) {
			selectedIDs = append(selectedIDs, listed.VersionID)
		}
	}
	for ids := range slices.Chunk(selectedIDs, maxRemovalCount) {
		op := newRemoval(key, ids)
		op.bypassesGovernance = c.drawBypass()
		_ = c.sendMutation("DeleteObjects", op, func(ctx context.Context, gateway *process) ([]string, error) {
			var entries []object.DeleteEntry
			for _, id := range ids {
				entries = append(entries, object.DeleteEntry{Key: key.String(), VersionID: id, BypassesGovernance: op.bypassesGovernance})
			}
			results, err := gateway.Objects.DeleteObjects(ctx, key.getBucket(), entries, runStepAtOnce)
			reportedIDs := slices.Clone(ids)
			for index, result := range results {
				if classifyError(result) == locked {
					reportedIDs[index], results[index] = lockedPrefix+ids[index], nil
				}
			}
			if slices.ContainsFunc(results, func(result error) bool { return classifyError(result) != classifyError(results[0]) }) {
				return nil, fmt.Errorf("the entries have different results: %v", results)
			}
			return reportedIDs, cmp.Or(append(results, err)...)
		})
	}
}

// expireVersions sends the write of a lifecycle rule. It also names the current version, which must then be kept.
func (c *client) expireVersions(key objectKey) {
	var ids []string
	var removals []record.Removal
	for _, listed := range c.listAllVersions(key, key.String(), maxPageSize) {
		if listed.VersionID != versions.NullID && len(ids) < 3 && c.random.drawBool(0.5) {
			ids = append(ids, listed.VersionID)
			removals = append(removals, record.Removal{ID: listed.Version.ID, IfStamp: listed.Version.Stamp, KeepsCurrent: true})
		}
	}
	if len(ids) == 0 {
		return
	}
	op := newRemoval(key, ids)
	op.keepsCurrent = true
	_ = c.sendMutation("RemoveVersions", op, func(ctx context.Context, gateway *process) (removedIDs []string, err error) {
		write := gateway.Records.BeginWrite(ctx, gateway.Buckets.NewWriteRules(key.getBucket(), key.String()))
		outcomes, err := gateway.Objects.RemoveVersions(ctx, write, key.getBucket(), key.String(), removals)
		if slices.Contains(outcomes, record.RemovalUnreported) {
			return nil, errors.New("the write has applied, but does not say which versions it has removed")
		}
		for index, result := range outcomes {
			if result == record.RemovalRefused {
				removedIDs = append(removedIDs, lockedPrefix+ids[index])
			} else if result != record.NotRemoved {
				removedIDs = append(removedIDs, ids[index])
			}
		}
		return removedIDs, err
	})
}

func (c *client) tagVersion(key objectKey) {
	target := c.drawVersion(key)
	if target.ID == versions.NullID || target.ETag == absent {
		return
	}
	op := operation{kind: tagVersion, key: key, etag: target.ETag}
	op.versionIDs, op.tag = []string{target.ID}, fmt.Sprint(c.lastSequence.Add(1))
	_ = c.sendMutation("SetVersionTags", op, func(ctx context.Context, gateway *process) ([]string, error) {
		_, err := gateway.Objects.SetVersionTags(ctx, key.getBucket(), key.String(), target.ID, []codec.Pair{{Name: "tag", Value: op.tag}})
		return op.versionIDs, err
	})
}

// copyVersion adds a version that shares the ETag and the extents of an older one.
func (c *client) copyVersion(key objectKey) {
	source := c.drawVersion(key)
	if source.ETag == absent {
		return
	}
	op := operation{kind: writeObject, key: key, etag: source.ETag, versionFields: versionFields{sourceID: source.ID}}
	usesRestore := source.ID != versions.NullID && c.random.drawBool(0.5)
	var protection protocol.Protection
	if !usesRestore {
		protection = c.drawProtection(key)
		op.protection = c.convertProtection(protection)
	}
	_ = c.sendMutation("CopyVersion", op, func(ctx context.Context, gateway *process) ([]string, error) {
		var info codec.Info
		var err error
		if usesRestore {
			info, err = gateway.Objects.RestoreVersion(ctx, key.getBucket(), key.String(), source.ID, revisioned.Revision{})
		} else {
			info, err = gateway.Objects.CopyObject(ctx, object.CopyRequest{Bucket: key.getBucket(), Key: key.String(), Protection: protection, Source: object.CopySource{
				Bucket: key.getBucket(), Key: key.String(), VersionID: source.ID, Condition: object.ReadCondition{IfMatch: source.ETag},
			}})
		}
		if err == nil && info.ETag != source.ETag {
			c.reportViolation("content: a copy of key=%v version=%+v has etag=%s", key, source, info.ETag)
		}
		return []string{info.VersionID}, err
	})
}

func (c *client) listVersionsOfKey(key objectKey) {
	c.listAllVersions(key, key.String(), drawElement(c.random, 4, maxPageSize))
}

func (c *client) listVersionsOfGroups(key objectKey) {
	c.listAllVersions(key, drawElement(c.random, "", key.getPrefix()), drawElement(c.random, 7, maxPageSize))
}

// listAllVersions records all pages of prefix as one listing of each key that it covers. It returns the versions of key.
func (c *client) listAllVersions(key objectKey, prefix string, limit int) (own []object.VersionSummary) {
	call := c.takeInstant()
	request := object.VersionListRequest{Bucket: key.getBucket(), Prefix: prefix, Limit: limit}
	var listed []object.VersionSummary
	for isTruncated := true; isTruncated; {
		pageRequest := request
		page, err := callServer(c, "ListVersions", func(ctx context.Context, gateway *process) (object.VersionListing, error) {
			return gateway.Objects.ListVersions(ctx, pageRequest)
		})
		if err != nil {
			c.recordOperation(operation{kind: listVersions, key: key, call: call}, err)
			return nil
		}
		if len(page.Versions) > limit || page.Truncated && page.NextKeyMarker == request.KeyMarker && page.NextVersionMarker == request.VersionMarker {
			c.reportViolation("listing: request=%+v returned %d versions and no new marker", request, len(page.Versions))
			return nil
		}
		listed, isTruncated = append(listed, page.Versions...), page.Truncated
		request.KeyMarker, request.VersionMarker = page.NextKeyMarker, page.NextVersionMarker
	}
	for _, covered := range c.listKeys(temporaryGroup) {
		if covered.getBucket() != request.Bucket || !strings.HasPrefix(covered.String(), prefix) {
			continue
		}
		op := operation{kind: listVersions, key: covered, call: call}
		for ; len(listed) > 0 && listed[0].Key == covered.String(); listed = listed[1:] {
			summary := listed[0]
			if summary.IsDeleteMarker != (summary.ETag == absent) || summary.Size != int64(len(c.getContent(summary.ETag))) {
				c.reportViolation("listing: request=%+v returned the wrong entry=%+v", request, summary)
			}
			op.entries = append(op.entries, versions.Entry{Version: versions.Version{ID: summary.VersionID, ETag: summary.ETag}, IsLatest: summary.IsLatest})
			if covered == key {
				own = append(own, summary)
			}
		}
		c.recordOperation(op, nil)
	}
	if len(listed) > 0 {
		c.reportViolation("listing: request=%+v returned key=%q out of order", request, listed[0].Key)
	}
	return own
}
