package s3api

import (
	"errors"
	"fmt"
	"net/http"

	"skerry/internal/object/access"
	"skerry/internal/object/access/policy"
	"skerry/internal/object/event"
)

// skipValidationHeader asks S3 not to send a test event. Skerry never sends one, and always checks that the targets exist.
const skipValidationHeader = "X-Amz-Skip-Destination-Validation"

func (r *request) getNotificationRules() error {
	current, err := r.readBucketAccess()
	if err != nil {
		return err
	}
	return writeXML(r, "NotificationConfiguration", current.GetNotifications().FormatDocument())
}

func (r *request) putNotificationRules() error {
	data, err := r.readBoundedXML(event.MaxDocumentBytes)
	if err != nil {
		return err
	}
	rules, err := event.Parse(data)
	if err != nil {
		return err
	}
	for _, rule := range rules {
		if _, err := r.options.Keys.LookupTarget(r.ctx, rule.Target); errors.Is(err, access.ErrUnknownTarget) {
			return fmt.Errorf("%w: no target has the name %q; an administrator adds one with `skerry target add`", event.ErrInvalid, rule.Target)
		} else if err != nil {
			return err
		}
	}
	return r.updateBucketAccess(http.StatusOK, func(next *policy.BucketAccess) error {
		next.Notifications = rules
		return nil
	})
}

// withEvent marks an operation whose writes of objects cause events.
func (op *operation) withEvent(eventType event.Type) *operation {
	op.eventType = eventType
	return op
}

// GetEventType implements event.Origin.
func (r *request) GetEventType() event.Type { return r.operation.eventType }

// GetRequester implements event.Origin.
func (r *request) GetRequester() event.Requester {
	requester := event.Requester{Principal: r.caller.GetOwnerID(), RequestID: r.id}
	if address := r.conditions.SourceIP; address.IsValid() {
		requester.SourceIP = address.String()
	}
	return requester
}
