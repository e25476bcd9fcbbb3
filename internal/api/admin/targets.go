package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"time"

	"skerry/internal/api/sigv4"
	"skerry/internal/base/clock"
	"skerry/internal/maintenance/health"
	"skerry/internal/object/access"
	"skerry/internal/object/event"
)

// TargetName names a destination of events.
type TargetName struct {
	Name string `json:"name"`
}

// TargetRequest describes a new target. A batch size of 0 means event.DefaultBatchSize.
type TargetRequest struct {
	TargetName
	Webhook event.Webhook `json:"webhook"`
	// Replace permits a name that is in use. The new target then gets the rules and the backlog of that name.
	Replace bool `json:"replace,omitempty"`
}

// formatWithoutSecrets omits the token, and all of the URL but its host.
func (r TargetRequest) formatWithoutSecrets() string {
	host := ""
	if parsed, err := url.Parse(r.Webhook.URL); err == nil {
		host = parsed.Host
	}
	encoded, _ := json.Marshal(map[string]any{"name": r.Name, "webhook_host": host, "replace": r.Replace}) // These types cannot fail.
	return string(encoded)
}

// Target describes a target without its token.
type Target struct {
	TargetName
	ARN              string    `json:"arn"`
	URL              string    `json:"url"`
	HasToken         bool      `json:"has_token"`
	HasCACertificate bool      `json:"has_ca_certificate"`
	BatchSize        int       `json:"batch_size"`
	Created          time.Time `json:"created"`
}

func (s *CommandServer) describeTarget(target *access.Target) Target {
	webhook := &target.Webhook
	return Target{
		TargetName: TargetName{Name: target.Name}, ARN: event.FormatARN(cmp.Or(s.options.Config.S3.Region, sigv4.DefaultRegion), target.Name),
		URL: webhook.URL, HasToken: webhook.Token != "", HasCACertificate: webhook.CACertificate != "", BatchSize: webhook.BatchSize, Created: target.Created,
	}
}

// AddTarget stores a target. After a replacement, it returns once no server starts a request to the former one.
func (s *CommandServer) AddTarget(ctx context.Context, request TargetRequest) (Target, error) {
	if !getCallerExpiry(ctx).IsZero() {
		return Target{}, fmt.Errorf("%w: a key that expires cannot add a target, which would outlast it", ErrInvalidRequest)
	}
	request.Webhook.BatchSize = cmp.Or(request.Webhook.BatchSize, event.DefaultBatchSize)
	added, err := s.options.Keys.AddTarget(ctx, request.Name, request.Webhook, request.Replace)
	if err != nil {
		return Target{}, err
	}
	if request.Replace {
		clock.Sleep(ctx, access.MaxRevocationDelay)
	}
	return s.describeTarget(added), ctx.Err()
}

// ListTargets returns all targets.
func (s *CommandServer) ListTargets(ctx context.Context) ([]Target, error) {
	stored, err := s.options.Keys.ListTargets(ctx)
	targets := make([]Target, len(stored))
	for index, target := range stored {
		targets[index] = s.describeTarget(target)
	}
	return targets, err
}

// RemoveTarget returns once no server starts a request to the target. Its backlog is discarded in the background.
func (s *CommandServer) RemoveTarget(ctx context.Context, target TargetName) (TargetName, error) {
	if err := s.options.Keys.RemoveTarget(ctx, target.Name); err != nil {
		return target, err
	}
	clock.Sleep(ctx, access.MaxRevocationDelay)
	return target, ctx.Err()
}

func (s *CommandServer) listEventBacklogs() []health.EventBacklog {
	var backlogs []health.EventBacklog
	for _, backlog := range s.options.Outbox.ListBacklogs() {
		described := health.EventBacklog{Target: backlog.Target, EventCount: backlog.EventCount, Age: backlog.Age}
		if backlog.Failure != nil {
			described.Failure = backlog.Failure.Error()
		}
		backlogs = append(backlogs, described)
	}
	return health.MergeEventBacklogs(backlogs)
}
