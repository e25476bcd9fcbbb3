package server

import (
	"net/http"

	"skerry/internal/api/audit"
	"skerry/internal/format/recordname"
)

func (n *Node) observeExpiry(name recordname.Name) {
	n.Metrics.ObserveLifecycleDeletion()
	operation := "LifecycleDeleteObject"
	if name.Kind == recordname.KindUpload {
		operation = "LifecycleAbortUpload"
	}
	n.Audit.RecordServerAction(&audit.Entry{Operation: operation, Bucket: name.Bucket, Key: name.Key, UploadID: name.UploadID, Status: http.StatusNoContent})
}
