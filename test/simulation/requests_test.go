package simulation

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"skerry/internal/api/admin"
	"skerry/internal/base/clock"
	"skerry/internal/format"
	"skerry/internal/object"
	"skerry/internal/object/codec"
	"skerry/internal/object/multipart"
	"skerry/internal/object/s3error"
	"skerry/test/history/versions"
)

type requestKind struct {
	weight int
	send   func(*client, objectKey)
}

func listRequestKinds() []requestKind {
	return []requestKind{
		{12, (*client).getObject},
		{3, (*client).statObject},
		{10, (*client).putObject},
		{3, (*client).deleteObject},
		{3, (*client).listObjects},
		{1, (*client).uploadParts},
		{5, (*client).useTemporaryBucket},
		{6, (*client).releaseIdleLocks},
	}
}

// releaseIdleLocks stands for the evictions that other keys would cause, so that writes find no key lock.
func (c *client) releaseIdleLocks(objectKey) {
	if hasDefaultCache := c.plan.cacheBytes == 0; hasDefaultCache {
		return
	}
	for _, p := range c.listProcesses() {
		if !p.isPaused.Load() {
			p.runInProcess(p.Records.ReleaseIdleLocks)
		}
	}
}

func newBody(content []byte) object.Body {
	return object.Body{Reader: bytes.NewReader(content), Size: int64(len(content))}
}

// delayReader is an empty stream whose end takes that long to read.
type delayReader time.Duration

func (r delayReader) Read([]byte) (int, error) {
	time.Sleep(time.Duration(r))
	return 0, io.EOF
}

// drawSize covers empty and inline objects, and extent shards in the log and in files.
func (c *client) drawSize() int {
	switch percentile := c.random.IntN(100); {
	case percentile < 2:
		return 0
	case percentile < 60 && c.plan.packs != nil:
		return c.drawMemberSize()
	case percentile < 82 || !c.plan.hasExtents:
		return 8 + c.random.IntN(1500)
	case percentile < 99:
		return object.MaxInlineBytes + c.random.IntN(16<<10)
	default:
		return 600<<10 + c.random.IntN(1<<20)
	}
}

func (c *client) putObject(key objectKey) {
	content, etag := c.drawContent(c.drawSize())
	c.storeObject(c.newWrite(key, etag), content)
}

// putContent has no condition.
func (c *client) putContent(key objectKey, size int) {
	content, etag := c.drawContent(size)
	c.storeObject(operation{kind: writeObject, key: key, etag: etag}, content)
}

func (c *client) storeObject(op operation, content []byte) {
	key := op.key
	protection := c.drawProtection(key)
	op.hasBody, op.protection = len(content) > 0, c.convertProtection(protection)
	_ = c.sendMutation("PutObject", op, func(ctx context.Context, gateway *process) ([]string, error) {
		body := newBody(content)
		half := len(content) / 2
		body.Reader = io.MultiReader(bytes.NewReader(content[:half]), findBodyGap(ctx), delayReader(c.bodyDelay), bytes.NewReader(content[half:]))
		info, err := gateway.Objects.PutObject(ctx, object.PutRequest{
			Bucket: key.getBucket(), Key: key.String(), Body: body, Condition: op.getCondition(), Protection: protection,
		})
		return []string{info.VersionID}, err
	})
}

func (c *client) deleteObject(key objectKey) { c.removeObject(c.newWrite(key, absent)) }

func (c *client) removeObject(op operation) {
	key := op.key
	_ = c.sendMutation("DeleteObject", op, func(ctx context.Context, gateway *process) ([]string, error) {
		entry := object.DeleteEntry{Key: key.String(), Condition: op.getCondition()}
		if usesBundle := c.plan.versions != nil && key.index == 1; usesBundle {
			entries := []object.DeleteEntry{entry}
			results, err := gateway.Objects.DeleteObjects(ctx, key.getBucket(), entries, runStepAtOnce)
			return []string{entries[0].Deleted.VersionID}, cmp.Or(append(results, err)...)
		}
		deletion, err := gateway.Objects.DeleteVersion(ctx, key.getBucket(), entry)
		return []string{deletion.VersionID}, err
	})
}

func (c *client) statObject(key objectKey) {
	call := c.takeInstant()
	info, err := callServer(c, "StatObject", func(ctx context.Context, gateway *process) (codec.Info, error) {
		return gateway.Objects.StatObject(ctx, key.getBucket(), key.String())
	})
	c.recordRead(operation{kind: readObject, key: key, call: call}, info, err)
}

// bodyVerifier compares a download, which may end early, with the expected bytes.
type bodyVerifier struct {
	remaining   []byte
	hasMismatch bool
}

func (v *bodyVerifier) Write(data []byte) (int, error) {
	var isPrefix bool
	v.remaining, isPrefix = bytes.CutPrefix(v.remaining, data)
	v.hasMismatch = v.hasMismatch || !isPrefix
	return len(data), nil
}

func (c *client) getObject(key objectKey) {
	c.downloadVersion(operation{kind: readObject, key: key}, "")
}

// downloadVersion runs and records op. An empty versionID selects the current version.
func (c *client) downloadVersion(op operation, versionID string) {
	key := op.key
	// The size of the object is not known yet, so a range is drawn as fractions of it.
	skippedFraction, readFraction := 0.0, 1.0
	if !c.mustSucceed && c.random.drawBool(0.5) {
		skippedFraction, readFraction = c.random.Float64(), c.random.Float64()
	}
	op.call = c.takeInstant()
	info, err := callServer(c, "GetObject", func(ctx context.Context, gateway *process) (codec.Info, error) {
		found, err := gateway.Objects.GetObject(ctx, object.GetRequest{Bucket: key.getBucket(), Key: key.String(), VersionID: versionID})
		if err != nil {
			return found.Info, ignoreDeleteMarker(err)
		}
		expected := c.getContent(found.ETag)
		if found.Size != int64(len(expected)) {
			c.reportViolation("content: key=%v etag=%s has size=%d, expected %d", key, found.ETag, found.Size, len(expected))
			return found.Info, nil
		}
		found.Offset = int64(skippedFraction * float64(found.Size))
		found.Length = int64(readFraction * float64(found.Size-found.Offset))
		verifier := bodyVerifier{remaining: expected[found.Offset:][:found.Length]}
		if err = found.WriteBody(ctx, &verifier); verifier.hasMismatch || err == nil && len(verifier.remaining) > 0 {
			c.reportViolation("content: key=%v etag=%s offset=%d length=%d has wrong bytes", key, found.ETag, found.Offset, found.Length)
		}
		return found.Info, err
	})
	c.recordRead(op, info, err)
}

func (c *client) listObjects(key objectKey) {
	request := object.ListRequest{Bucket: key.getBucket(), Limit: drawElement(c.random, 1, 3, codec.MaxPageEntries)}
	switch c.random.IntN(4) {
	case 0:
		request.Prefix = key.getPrefix()
	case 1:
		request.After = key.String()
	case 2:
		request.Delimiter = "/"
	}
	c.listPage(key, request)
}

func (c *client) listOneKey(key objectKey) {
	c.listPage(key, object.ListRequest{Bucket: key.getBucket(), Prefix: key.String(), Limit: 1})
}

// listPage records a page as a read of every key that it covers, listed or not.
func (c *client) listPage(key objectKey, request object.ListRequest) {
	call := c.takeInstant()
	page, err := callServer(c, "ListObjects", func(ctx context.Context, gateway *process) (object.Listing, error) {
		return gateway.Objects.ListObjects(ctx, request)
	})
	if err != nil {
		c.recordOperation(operation{kind: readObject, key: key, call: call}, err)
		return
	}
	names, etags := page.Prefixes, map[string]string{}
	for _, summary := range page.Objects {
		names, etags[summary.Key] = append(names, summary.Key), summary.ETag
	}
	var expectedNames []string
	for _, covered := range c.listKeys(temporaryGroup) {
		name := covered.String()
		if request.Delimiter != "" {
			name = covered.getPrefix()
		}
		if covered.getBucket() != request.Bucket || !strings.HasPrefix(name, request.Prefix) ||
			name <= request.After || page.Truncated && name > page.NextMarker {
			continue
		}
		op := operation{kind: readObject, key: covered, etag: etags[name], call: call}
		if slices.Contains(names, name) {
			if expectedNames = append(expectedNames, name); request.Delimiter != "" {
				op.kind = listPrefix
			}
		}
		c.recordOperation(op, nil)
	}
	if !slices.Equal(names, slices.Compact(expectedNames)) || len(names) > request.Limit || page.Truncated && len(names) < request.Limit {
		c.reportViolation("listing: request=%+v returned names=%q truncated=%t", request, names, page.Truncated)
	}
}

// useTemporaryBucket races object requests against the deletion and creation of their bucket.
func (c *client) useTemporaryBucket(key objectKey) {
	key.group = temporaryGroup
	drawElement(c.random, c.putObject, c.putObject, c.getObject, c.listObjects, c.createBucket, c.deleteBucket)(key)
	if c.plan.hasExtents && c.random.drawBool(0.15) {
		c.uploadDuringBucketRecreation(key)
	}
}

// uploadDuringBucketRecreation runs a multipart upload while a second client deletes its bucket and creates it again.
func (c *client) uploadDuringBucketRecreation(key objectKey) {
	c.createBucket(key)
	other, finished := c.newClient(), make(chan struct{})
	time.AfterFunc(c.random.drawDuration(time.Millisecond, time.Second), func() {
		defer close(finished)
		other.deleteBucket(key)
		other.createBucket(key)
	})
	c.uploadParts(key)
	<-finished
	c.getObject(key)
}

func (c *client) createBucket(key objectKey) {
	_ = c.sendMutation("CreateBucket", operation{kind: createBucket, key: key}, func(ctx context.Context, gateway *process) ([]string, error) {
		return nil, gateway.Buckets.CreateBucket(ctx, key.getBucket())
	})
	if c.plan.versions != nil && key.group == temporaryGroup && c.random.drawBool(0.7) {
		_ = c.setMode(key, versions.Enabled)
	}
}

// deleteBucket empties the bucket and deletes it, often while a second client writes to it.
func (c *client) deleteBucket(key objectKey) {
	for index := range keysPerGroup {
		// A deletion without an ID leaves a marker, which must keep the bucket.
		if c.plan.versions != nil && c.random.drawBool(0.8) {
			c.removeListedVersions(objectKey{key.group, index}, 1)
		} else {
			c.deleteObject(objectKey{key.group, index})
		}
	}
	if c.random.drawBool(0.5) {
		writer, finished := c.newClient(), make(chan struct{})
		time.AfterFunc(c.random.drawDuration(c.plan.link.Delay, 40*c.plan.link.Delay+2*c.plan.maxFsyncLatency), func() {
			defer close(finished)
			writer.putObject(key)
		})
		defer func() { <-finished }()
	}
	c.sendBucketDeletion(key)
}

func (c *client) sendBucketDeletion(key objectKey) {
	_ = c.sendMutation("DeleteBucket", operation{kind: deleteBucket, key: key}, func(ctx context.Context, gateway *process) ([]string, error) {
		return nil, gateway.Buckets.DeleteBucket(ctx, key.getBucket())
	})
}

// uploadParts runs a multipart upload, which may replace a part, and completes or aborts it.
func (c *client) uploadParts(key objectKey) {
	if !c.plan.hasExtents {
		return
	}
	protection := c.drawProtection(key)
	upload, err := callServer(c, "CreateUpload", func(ctx context.Context, gateway *process) (codec.Upload, error) {
		return gateway.Uploads.CreateUpload(ctx, multipart.CreateUploadRequest{Bucket: key.getBucket(), Key: key.String(), Protection: protection})
	})
	if err != nil {
		return
	}
	uploadCreation := c.takeInstant()
	sizes := []int{c.drawSize()}
	if c.random.drawBool(0.01) {
		sizes = []int{codec.MinPartBytes, sizes[0]}
	}
	request := multipart.CompleteRequest{UploadRef: upload.UploadRef}
	var content, sums []byte
	for len(request.Parts) < len(sizes) {
		number := len(request.Parts) + 1
		part, etag := c.drawContent(sizes[number-1])
		if _, err := callServer(c, "PutPart", func(ctx context.Context, gateway *process) (codec.Part, error) {
			return gateway.Uploads.PutPart(ctx, upload.UploadRef, number, newBody(part))
		}); err != nil {
			c.checkUploadExists(key, err)
			return
		}
		if c.random.drawBool(0.7) {
			sum := md5.Sum(part)
			content, sums = append(content, part...), append(sums, sum[:]...)
			request.Parts = append(request.Parts, multipart.CompletedPart{Number: number, ETag: etag})
		}
	}
	// Garbage collection and upload expiry get a chance to examine the parts.
	time.Sleep(c.random.drawDuration(time.Microsecond, 15*time.Second))
	if c.plan.keepsUploads() {
		c.expireUploads(key)
	}
	if c.random.drawBool(0.1) {
		_, _ = callServer(c, "AbortUpload", func(ctx context.Context, gateway *process) (struct{}, error) {
			return struct{}{}, gateway.Uploads.AbortUpload(ctx, upload.UploadRef)
		})
		return
	}
	op := c.newWrite(key, fmt.Sprintf("%x-%d", md5.Sum(sums), len(sizes)))
	op.uploadCreation, op.protection = uploadCreation, c.convertProtection(protection)
	c.setContent(op.etag, content)
	c.completeUpload(op, request)
}

// completeUpload repeats an unanswered completion. The success of a repetition
// may report the effect of an earlier attempt, so all attempts share one call time.
func (c *client) completeUpload(op operation, request multipart.CompleteRequest) {
	op.call, request.Condition = c.takeInstant(), op.getCondition()
	for attempt := range 2 {
		err := c.sendMutation("CompleteUpload", op, func(ctx context.Context, gateway *process) ([]string, error) {
			info, err := gateway.Uploads.CompleteUpload(ctx, request)
			return []string{info.VersionID}, err
		})
		if attempt == 0 {
			c.checkUploadExists(op.key, err)
		}
		if classifyError(err) != unknown {
			return
		}
	}
}

// expireUploads runs the expiry in the set of key now, because a run ends long before its turn.
func (c *client) expireUploads(key objectKey) {
	_, _ = callServer(c, "ExpireUploads", func(ctx context.Context, gateway *process) (struct{}, error) {
		set := gateway.Objects.LocateObject(key.getBucket(), key.String()).Set
		_, err := gateway.Uploads.ExpireUploads(ctx, set, c.plan.heal.UploadExpiry)
		return struct{}{}, err
	})
}

// checkUploadExists takes the error of a request for an upload that was neither completed nor aborted.
func (c *client) checkUploadExists(key objectKey, err error) {
	if key.group == temporaryGroup {
		return // The deletion of a bucket discards its uploads.
	}
	if errors.Is(err, s3error.ErrNoSuchUpload) && c.plan.keepsUploads() {
		c.reportViolation("expiry: an upload ended before uploadExpiry=%v: %v", c.plan.heal.UploadExpiry, err)
	}
	if errors.Is(err, s3error.ErrInvalidPart) && c.plan.keepsUploads() {
		c.reportViolation("listing: an acknowledged part is missing: %v", err)
	}
}

func (c *client) finalizeUpgrade() error {
	_, err := callServer(c, "FinalizeUpgrade", func(ctx context.Context, gateway *process) (admin.UpgradeStatus, error) {
		return gateway.Admin.FinalizeUpgrade(ctx, admin.FinalizeRequest{FormatVersion: format.Newest})
	})
	return err
}

// finalizeDuringFaults starts at a random time, and retries until it succeeds or the workload ends.
func (c *client) finalizeDuringFaults() {
	delay := c.random.drawDuration(time.Second, c.plan.faultDuration)
	for clock.Sleep(c.lifetime, delay) && c.finalizeUpgrade() != nil {
		delay = 200 * time.Millisecond
	}
}
