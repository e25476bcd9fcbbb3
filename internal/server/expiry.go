package server

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"skerry/internal/api/audit"
	"skerry/internal/format/recordname"
	"skerry/internal/maintenance/expiry"
	"skerry/internal/object"
	"skerry/internal/object/access"
	"skerry/internal/object/access/policy"
	"skerry/internal/object/event"
	"skerry/internal/object/lifecycle"
)

// observedPass is an expiry.Pass whose deletions appear in the metrics and the audit log.
type observedPass struct{ *object.LifecyclePass }

func (n *Node) beginLifecyclePass(ctx context.Context, set int, bucketName string) (expiry.Pass, error) {
	pass, err := n.Objects.BeginLifecyclePass(ctx, set, bucketName)
	if err != nil {
		return nil, err
	}
	pass.CheckAuthor, pass.ObserveDeletion = n.checkRuleAuthor, n.observeExpiry
	return observedPass{LifecyclePass: pass}, nil
}

func (n *Node) checkRuleAuthor(ctx context.Context, authorID, bucketName string, rules *lifecycle.Configuration) error {
	author, err := n.Keys.FindAuthor(ctx, authorID)
	if errors.Is(err, access.ErrUnknownKey) {
		return fmt.Errorf("access key or role %s, which stored the rules, is revoked or has expired; review them and store them again", authorID)
	}
	if err != nil {
		return err
	}
	// The age limit of the deletions has begun, so a cached policy would be too old.
	encoded, err := n.Buckets.GetBucketConfiguration(ctx, bucketName, recordname.KindAccess)
	if err != nil {
		return err
	}
	current, err := policy.DecodeBucketAccess(encoded)
	if err != nil {
		return err
	}
	if err := author.AuthorizeStoredRules(bucketName, rules, current); err != nil {
		return fmt.Errorf("the author of the rules has lost a permission: %w", err)
	}
	return nil
}

func (p observedPass) ExpirePage(ctx context.Context) error {
	_, err := p.LifecyclePass.ExpirePage(event.WithOrigin(ctx, event.Task{Type: event.Expire, Principal: "skerry:lifecycle"}))
	return err
}

func (n *Node) observeExpiry(deletion object.LifecycleDeletion) {
	status := http.StatusServiceUnavailable
	if !deletion.IsUncertain {
		status = http.StatusNoContent
		n.Metrics.ObserveLifecycleDeletions(max(1, len(deletion.RemovedVersionIDs)))
	}
	operation := "LifecycleDeleteObject"
	if deletion.Kind == recordname.KindUpload {
		operation = "LifecycleAbortUpload"
	} else if deletion.RemovedVersionIDs != nil {
		operation = "LifecycleDeleteVersions"
	}
	n.Audit.RecordServerAction(&audit.Entry{
		Operation: operation, Bucket: deletion.Bucket, Key: deletion.Key, UploadID: deletion.UploadID, Rule: deletion.RuleID, Status: status,
		VersionID: deletion.MarkerVersionID, IsDeleteMarker: deletion.MarkerVersionID != "", RemovedVersionIDs: deletion.RemovedVersionIDs,
	})
}
