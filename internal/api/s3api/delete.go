package s3api

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"net/http"

	"skerry/internal/api/apierror"
	"skerry/internal/api/audit"
	"skerry/internal/api/s3header"
	"skerry/internal/api/s3xml"
	"skerry/internal/object"
	"skerry/internal/object/codec"
	"skerry/internal/object/s3error"
)

type deleteDocument struct {
	XMLName     xml.Name `xml:"Delete"`
	Quiet       bool
	Objects     []deleteTarget     `xml:"Object"`
	Unsupported *s3xml.TextElement `xml:",any"`
}

// deleteTarget has pointers because an empty condition differs from an absent one.
type deleteTarget struct {
	Key         string
	ETag        *string
	VersionID   *string
	Unsupported *s3xml.TextElement
}

// UnmarshalXML refuses a repeated element, of which encoding/xml would keep only the last.
func (t *deleteTarget) UnmarshalXML(decoder *xml.Decoder, start xml.StartElement) error {
	var elements struct {
		All []s3xml.TextElement `xml:",any"`
	}
	if err := decoder.DecodeElement(&elements, &start); err != nil {
		return err
	}
	seenNames := map[string]bool{}
	for _, element := range elements.All {
		name := element.XMLName.Local
		if seenNames[name] {
			return fmt.Errorf("an Object has several %s elements", name)
		}
		seenNames[name] = true
		switch name {
		case "Key":
			t.Key = element.Text
		case "ETag":
			t.ETag = &element.Text
		case "VersionId":
			t.VersionID = &element.Text
		default:
			t.Unsupported = &element
		}
	}
	return nil
}

type deleteOutcome struct {
	Key             string
	VersionID       *string `xml:"VersionId"`
	IsDeleteMarker  bool    `xml:"DeleteMarker,omitempty"`
	MarkerVersionID string  `xml:"DeleteMarkerVersionId,omitempty"`
	Code            string  `xml:",omitempty"`
	Message         string  `xml:",omitempty"`
}

type deleteResult struct {
	Deleted []deleteOutcome
	Errors  []deleteOutcome `xml:"Error"`
}

func (r *request) deleteObject() error {
	condition, err := s3header.ParseWriteCondition(r.header)
	if err != nil {
		return err
	}
	if r.versionID != "" {
		r.audit.removedVersionIDs = []string{r.versionID}
	}
	entry := object.DeleteEntry{Key: r.key, VersionID: r.versionID, Condition: condition, DataDenial: r.dataDenial}
	bypass, err := r.authorizeRemovalBypass(&entry)
	if err != nil {
		return err
	}
	deleted, err := r.objects.DeleteVersion(r.ctx, r.bucket, entry)
	r.reportVersion(&codec.Info{VersionID: deleted.VersionID, IsDeleteMarker: deleted.IsDeleteMarker})
	return r.writeEmpty(http.StatusNoContent, bypass.explainRefusal(err))
}

func (r *request) deleteObjects() error {
	var document deleteDocument
	if err := readXML(r, &document); err != nil {
		return err
	}
	if count := len(document.Objects); count == 0 || count > codec.MaxPageEntries {
		return fmt.Errorf("%w: %d objects, expected 1 to %d", s3xml.ErrMalformed, count, codec.MaxPageEntries)
	}
	if err := refuseElement(document.Unsupported); err != nil {
		return err
	}
	var result deleteResult
	retryableCount := 0
	addOutcome := func(target deleteTarget, deleted object.Deletion, err error) {
		outcome, deletion := describeDeletion(target, deleted)
		if err != nil {
			failure := r.reportError(err)
			deletion.Error, outcome.Code, outcome.Message = failure.Code, failure.Code, failure.Message
			if failure.Status >= statusClientClosed && failure.Status != http.StatusNotImplemented {
				retryableCount++
			}
			result.Errors = append(result.Errors, outcome)
		} else if !document.Quiet {
			result.Deleted = append(result.Deleted, outcome)
		}
		r.audit.deletions = append(r.audit.deletions, deletion)
	}
	var validTargets []deleteTarget
	var entries []object.DeleteEntry
	var bypasses []governanceBypass
	for _, target := range document.Objects {
		entry := target.buildEntry()
		var bypass governanceBypass
		err := cmp.Or(r.authorizeDeletion(&entry), target.validate())
		if err == nil {
			bypass, err = r.authorizeRemovalBypass(&entry)
		}
		if err != nil {
			addOutcome(target, object.Deletion{}, err)
			continue
		}
		validTargets = append(validTargets, target)
		entries, bypasses = append(entries, entry), append(bypasses, bypass)
	}
	if err := r.ticket.AdmitBatch(r.ctx, len(document.Objects)); err != nil {
		return err
	}
	entryErrors, err := runWithKeepAlive(r, func() ([]error, error) {
		return r.objects.DeleteObjects(r.ctx, r.bucket, entries, r.options.Admission.RunBatchStep)
	})
	if err != nil {
		return err
	}
	for i, err := range entryErrors {
		addOutcome(validTargets[i], entries[i].Deleted, bypasses[i].explainRefusal(err))
	}
	// Clients retry only a failure of the whole request.
	if err := r.body.sendTime.CheckRefusal(); err != nil {
		return err
	}
	if retryableCount > 0 {
		return apierror.New(http.StatusServiceUnavailable, "ServiceUnavailable",
			"%d of %d keys may not have been deleted; repeat the request", retryableCount, len(document.Objects))
	}
	return writeXML(r, "DeleteResult", result)
}

func (t *deleteTarget) validate() error {
	switch {
	case t.Unsupported != nil:
		return apierror.NewUnsupported("a delete condition on %s", t.Unsupported.XMLName.Local)
	case t.ETag != nil && *t.ETag == "":
		return fmt.Errorf("%w: the ETag element is empty", s3error.ErrInvalidArgument)
	case t.VersionID != nil:
		return s3header.CheckVersionID(*t.VersionID)
	default:
		return nil
	}
}

func (t *deleteTarget) buildEntry() object.DeleteEntry {
	entry := object.DeleteEntry{Key: t.Key}
	if t.ETag != nil {
		entry.Condition.IfMatch = *t.ETag
	}
	if t.VersionID != nil {
		entry.VersionID = *t.VersionID
	}
	return entry
}

// describeDeletion returns the element of the response and the audit log's entry, both without an error.
func describeDeletion(target deleteTarget, deleted object.Deletion) (deleteOutcome, audit.Deletion) {
	outcome := deleteOutcome{Key: target.Key, VersionID: target.VersionID, IsDeleteMarker: deleted.IsDeleteMarker}
	if deleted.IsDeleteMarker {
		outcome.MarkerVersionID = deleted.VersionID
	}
	deletion := audit.Deletion{Key: target.Key, VersionID: deleted.VersionID, IsDeleteMarker: deleted.IsDeleteMarker}
	if target.VersionID != nil {
		deletion.VersionID, deletion.RemovedVersionID = "", *target.VersionID
	}
	return outcome, deletion
}
