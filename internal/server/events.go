package server

import (
	"cmp"
	"context"
	"errors"

	"skerry/internal/api/sigv4"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/object/access"
	"skerry/internal/object/event"
	"skerry/internal/object/outbox"
)

// newOutbox precedes the object layer, which it uses only once the transport has started.
func (n *Node) newOutbox(options NodeOptions) *outbox.Outbox {
	return outbox.New(outbox.Options{
		Transport: n.Transport, Sets: n.Sets, Records: n.Records, GetRules: n.getNotificationRules, FindWebhook: n.findWebhook, MayExist: n.mayRecordExist,
		ResolveIntent: func(ctx context.Context, intent event.Event) ([]event.Event, error) {
			return n.Objects.ResolveIntent(ctx, intent)
		},
		Dial: options.DialWebhook, Region: cmp.Or(options.Config.S3.Region, sigv4.DefaultRegion), Logger: options.Logger,
	})
}

func (n *Node) getNotificationRules(ctx context.Context, bucket string) (event.Rules, error) {
	current, _, err := n.Configurations.GetAccess(ctx, bucket)
	return current.GetNotifications(), err
}

func (n *Node) findWebhook(ctx context.Context, name string) (*event.Webhook, error) {
	target, err := n.Keys.LookupTarget(ctx, name)
	if errors.Is(err, access.ErrUnknownTarget) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return &target.Webhook, nil
}

// mayRecordExist lets a cluster without events send no message for them. A voting disk gets a write that it has missed within seconds.
func (n *Node) mayRecordExist(key record.Key) bool {
	store := n.Replicas.Store(key.Set)
	if role, _ := key.FindRole(n.Layout.Current()); role != protocol.Owner || store == nil || !n.Replicas.Status(key.Set).Voting {
		return true
	}
	revisions, err := store.Get(key.Name)
	return err != nil || len(revisions) > 0
}
