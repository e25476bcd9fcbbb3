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

func (n *Node) checkRuleAuthor(ctx context.Context, authorID string) error {
	err := n.Keys.CheckAuthor(ctx, authorID)
	if errors.Is(err, access.ErrUnknownKey) {
		return fmt.Errorf("access key %s, which stored the rules, is revoked or has expired; review them and store them again", authorID)
	}
	return err
}

func (p observedPass) ExpirePage(ctx context.Context) error {
	_, err := p.LifecyclePass.ExpirePage(ctx)
	return err
}

func (n *Node) observeExpiry(deletion object.LifecycleDeletion) {
	status := http.StatusServiceUnavailable
	if !deletion.IsUncertain {
		status = http.StatusNoContent
		n.Metrics.ObserveLifecycleDeletion()
	}
	operation := "LifecycleDeleteObject"
	if deletion.Kind == recordname.KindUpload {
		operation = "LifecycleAbortUpload"
	}
	n.Audit.RecordServerAction(&audit.Entry{
		Operation: operation, Bucket: deletion.Bucket, Key: deletion.Key, UploadID: deletion.UploadID, Rule: deletion.RuleID, Status: status,
	})
}
