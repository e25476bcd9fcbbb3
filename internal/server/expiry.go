package server

import (
	"net/http"

	"skerry/internal/api/audit"
	"skerry/internal/object"
)

func (n *Node) observeExpiry(name object.Name) {
	n.Metrics.ObserveLifecycleDeletion()
	operation := "LifecycleDeleteObject"
	if name.Kind == object.KindUpload {
		operation = "LifecycleAbortUpload"
	}
	n.Audit.RecordServerAction(&audit.Entry{Operation: operation, Bucket: name.Bucket, Key: name.Key, UploadID: name.UploadID, Status: http.StatusNoContent})
}
