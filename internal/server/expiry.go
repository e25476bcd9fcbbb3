package server

import (
	"context"
	"net/http"

	"skerry/internal/api/audit"
	"skerry/internal/format/recordname"
	"skerry/internal/maintenance/expiry"
	"skerry/internal/object"
)

// observedPass is an expiry.Pass whose deletions appear in the metrics and the audit log.
type observedPass struct {
	*object.LifecyclePass
	node *Node
}

func (n *Node) beginLifecyclePass(ctx context.Context, set int, bucketName string) (expiry.Pass, error) {
	pass, err := n.Objects.BeginLifecyclePass(ctx, set, bucketName)
	return observedPass{LifecyclePass: pass, node: n}, err
}

func (p observedPass) ExpirePage(ctx context.Context) error {
	deletions, err := p.LifecyclePass.ExpirePage(ctx)
	for _, deletion := range deletions {
		p.node.observeExpiry(deletion)
	}
	return err
}

func (n *Node) observeExpiry(deletion object.LifecycleDeletion) {
	n.Metrics.ObserveLifecycleDeletion()
	operation := "LifecycleDeleteObject"
	if deletion.Kind == recordname.KindUpload {
		operation = "LifecycleAbortUpload"
	}
	n.Audit.RecordServerAction(&audit.Entry{
		Operation: operation, Bucket: deletion.Bucket, Key: deletion.Key, UploadID: deletion.UploadID, Rule: deletion.RuleID, Status: http.StatusNoContent,
	})
}
