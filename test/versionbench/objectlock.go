package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// listLockOperations changes the oldest version, which is the most expensive to find.
func listLockOperations() []operation {
	bindMethod := func(method func(*bucket, context.Context, *s3.Client) error) func(context.Context, *s3.Client, *bucket) error {
		return func(ctx context.Context, client *s3.Client, b *bucket) error { return method(b, ctx, client) }
	}
	return []operation{
		{"set default", bindMethod((*bucket).setDefaultRetention)},
		{"PUT", bindMethod((*bucket).addVersion)},
		{"extend oldest", bindMethod((*bucket).extendRetention)},
		{"get retention", bindMethod((*bucket).checkRetention)},
		{"hold oldest", bindMethod((*bucket).setLegalHold)},
		{"refused removal", bindMethod((*bucket).attemptLockedRemoval)},
		{"bypassed removal", bindMethod((*bucket).removeWithBypass)},
	}
}

func (b *bucket) setDefaultRetention(ctx context.Context, client *s3.Client) error {
	b.changeCount++
	rule := &types.ObjectLockRule{DefaultRetention: &types.DefaultRetention{Mode: types.ObjectLockRetentionModeGovernance, Days: new(1 + b.changeCount%2)}}
	_, err := client.PutObjectLockConfiguration(ctx, &s3.PutObjectLockConfigurationInput{
		Bucket: &b.name, ObjectLockConfiguration: &types.ObjectLockConfiguration{ObjectLockEnabled: types.ObjectLockEnabledEnabled, Rule: rule},
	})
	return err
}

func (b *bucket) getRetainUntilDate() time.Time {
	return time.Date(2090, 1, 1, 0, 0, int(b.changeCount), 0, time.UTC)
}

func (b *bucket) extendRetention(ctx context.Context, client *s3.Client) error {
	retention := &types.ObjectLockRetention{Mode: types.ObjectLockRetentionModeGovernance, RetainUntilDate: new(b.getRetainUntilDate())}
	_, err := client.PutObjectRetention(ctx, &s3.PutObjectRetentionInput{Bucket: &b.name, Key: &b.key, VersionId: b.oldestVersionID, Retention: retention})
	return err
}

func (b *bucket) checkRetention(ctx context.Context, client *s3.Client) error {
	output, err := client.GetObjectRetention(ctx, &s3.GetObjectRetentionInput{Bucket: &b.name, Key: &b.key, VersionId: b.oldestVersionID})
	if err == nil && !output.Retention.RetainUntilDate.Equal(b.getRetainUntilDate()) {
		return fmt.Errorf("retainUntilDate=%v, expected %v", output.Retention.RetainUntilDate, b.getRetainUntilDate())
	}
	return err
}

func (b *bucket) setLegalHold(ctx context.Context, client *s3.Client) error {
	status := []types.ObjectLockLegalHoldStatus{types.ObjectLockLegalHoldStatusOn, types.ObjectLockLegalHoldStatusOff}[b.changeCount%2]
	_, err := client.PutObjectLegalHold(ctx, &s3.PutObjectLegalHoldInput{
		Bucket: &b.name, Key: &b.key, VersionId: b.oldestVersionID, LegalHold: &types.ObjectLockLegalHold{Status: status},
	})
	return err
}

// attemptLockedRemoval accepts the messages of Skerry and of MinIO.
func (b *bucket) attemptLockedRemoval(ctx context.Context, client *s3.Client) error {
	_, err := client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: &b.key, VersionId: b.addedVersionIDs[0]})
	if err == nil || !strings.Contains(err.Error(), "protected") {
		return fmt.Errorf("the removal of a locked version has error=%v, expected a refusal", err)
	}
	return nil
}

func (b *bucket) removeWithBypass(ctx context.Context, client *s3.Client) error {
	_, err := client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: &b.key, VersionId: b.addedVersionIDs[0], BypassGovernanceRetention: new(true)})
	b.addedVersionIDs = b.addedVersionIDs[1:]
	return err
}
