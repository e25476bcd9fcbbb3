package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"skerry/internal/object/restore"
)

type bucketRestoreCommand struct {
	adminFlags
	Path   string `arg:"" name:"bucket[/prefix]" help:"A bucket with versioning, and optionally the start of the keys."`
	Time   string `required:"" placeholder:"TIME" help:"The moment to return to, with a zone, such as 2027-01-31T06:00:00Z."`
	DryRun bool   `help:"List the changes without making them."`
}

func (c *bucketRestoreCommand) Run(ctx context.Context) error {
	moment, err := time.Parse(time.RFC3339, c.Time)
	if err != nil {
		return fmt.Errorf("--time %q: expected a time with a zone, such as 2027-01-31T06:00:00Z", c.Time)
	}
	request := restore.Request{Time: moment, IsDryRun: c.DryRun}
	request.Bucket, request.Prefix = splitObjectPath(c.Path)
	s, err := c.openSession(ctx)
	if err != nil {
		return err
	}
	defer s.Close()
	var total restore.Counts
	for {
		result, err := c.runBatch(ctx, s, request)
		if err != nil {
			return err
		}
		total = total.Add(result.Counts)
		c.printKeys(result)
		if request.After = result.Next; len(result.Next) == 0 {
			break
		}
		fmt.Fprintf(os.Stderr, "Up to %q: %s", result.Next, c.formatCounts(total))
	}
	if err := printResult(c.adminFlags, total, c.formatCounts); err != nil || total.Failed == 0 {
		return err
	}
	return fmt.Errorf("the restore is incomplete: failure_count=%d; repeat the command", total.Failed)
}

// runBatch retries a batch while servers are unavailable, except the first, so that a wrong endpoint fails at once.
func (c *bucketRestoreCommand) runBatch(ctx context.Context, s *session, request restore.Request) (restore.Result, error) {
	var deadline time.Time
	if request.After != nil {
		deadline = time.Now().Add(c.Timeout)
	}
	return retryWhileUnreachable(ctx, deadline, func(ctx context.Context) (restore.Result, error) {
		ctx, cancel := context.WithTimeout(ctx, c.Timeout)
		defer cancel()
		return s.RestoreBucket(ctx, request)
	})
}

func (c *bucketRestoreCommand) printKeys(result restore.Result) {
	for _, failure := range result.Failures {
		fmt.Fprintln(os.Stderr, failure)
	}
	for _, change := range result.Changes {
		switch {
		case c.JSON:
		case change.VersionID == "":
			fmt.Printf("delete  %q\n", change.Key)
		default:
			fmt.Printf("restore %q from version %s\n", change.Key, change.VersionID)
		}
	}
}

func (c *bucketRestoreCommand) formatCounts(counts restore.Counts) string {
	if c.DryRun {
		return fmt.Sprintf("%d to restore, %d to delete, %d unchanged\n", counts.Restored, counts.Deleted, counts.Unchanged)
	}
	return fmt.Sprintf("%d restored, %d deleted, %d unchanged, %d failed\n", counts.Restored, counts.Deleted, counts.Unchanged, counts.Failed)
}
