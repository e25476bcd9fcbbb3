package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"skerry/internal/api/admin"
	"skerry/internal/api/adminclient"
	"skerry/internal/cli/report"
	"skerry/internal/maintenance/health"
)

type statusCommand struct {
	adminFlags
	Disks       bool          `help:"List every disk with its latencies and device counters."`
	WaitHealthy time.Duration `placeholder:"DURATION" help:"Wait up to DURATION for the state healthy, and fail otherwise."`
}

func (c *statusCommand) Run(ctx context.Context) error {
	format := report.FormatStatus
	if c.Disks {
		format = report.FormatDisks
	}
	deadline := time.Now().Add(c.WaitHealthy)
	return c.pollStatus(ctx, deadline, func(status *health.ClusterStatus) (bool, error) {
		var waitErr error
		if c.WaitHealthy > 0 && status.State != health.Healthy {
			if time.Now().Before(deadline) {
				return false, nil
			}
			waitErr = fmt.Errorf("the cluster is still %s after %v", status.State, c.WaitHealthy)
		}
		return true, errors.Join(printResult(c.adminFlags, status, format), waitErr)
	})
}

type canStopCommand struct {
	adminFlags
	Servers []string      `arg:"" name:"server" help:"Servers to be stopped together."`
	Wait    time.Duration `placeholder:"DURATION" help:"Wait up to DURATION until the stop is safe."`
}

func (c *canStopCommand) Run(ctx context.Context) error {
	deadline := time.Now().Add(c.Wait)
	s, err := retryWhileUnreachable(ctx, deadline, c.openSession)
	if err != nil {
		return err
	}
	defer s.Close()
	cluster := s.cluster
	if err := cluster.RefuseAmbiguousNames(c.Servers...); err != nil {
		return err
	}
	names := make([]string, len(c.Servers))
	for position, name := range c.Servers {
		index, err := cluster.FindServer(name)
		if err != nil {
			return err
		}
		names[position] = cluster.Servers[index].Name
	}
	return c.pollStatus(ctx, deadline, func(status *health.ClusterStatus) (bool, error) {
		var refusal error
		verdict, err := s.CheckStop(ctx, status, names)
		if err != nil && (!adminclient.IsUnreachable(err) || !time.Now().Before(deadline)) {
			return true, err
		}
		if !verdict.Safe {
			if time.Now().Before(deadline) {
				return false, nil
			}
			refusal = fmt.Errorf("%s cannot be stopped safely", strings.Join(names, ", "))
		}
		return true, errors.Join(printResult(c.adminFlags, verdict, report.FormatStopVerdict), refusal)
	})
}

// splitObjectPath parses BUCKET/KEY, with or without the prefix s3://.
func splitObjectPath(path string) (bucket, key string) {
	bucket, key, _ = strings.Cut(strings.TrimPrefix(path, "s3://"), "/")
	return bucket, key
}

type locateCommand struct {
	adminFlags
	Object    string `arg:"" name:"bucket/key" help:"The object."`
	VersionID string `placeholder:"ID" help:"A version other than the current one."`
	Verify    bool   `help:"Read all shards of a large object and verify their checksums."`
}

func (c *locateCommand) Run(ctx context.Context) error {
	bucket, key := splitObjectPath(c.Object)
	location, err := sendRequest(ctx, c.adminFlags, func(ctx context.Context, s *session) (admin.ObjectLocation, error) {
		return s.LocateObject(ctx, admin.LocateRequest{Bucket: bucket, Key: key, VersionID: c.VersionID, Verify: c.Verify})
	})
	if err == nil {
		err = printResult(c.adminFlags, location, report.FormatLocation)
	}
	if err == nil && location.SizeError != "" {
		return fmt.Errorf("object %q: %s", c.Object, location.SizeError)
	}
	return err
}

type locksCommand struct {
	adminFlags
	Limit     int  `default:"20" help:"Number of locks to list."`
	Contended bool `help:"Rank by the number of requests that have queued for the key in about the last 10 s."`
}

func (c *locksCommand) Run(ctx context.Context) error {
	return runRequest(ctx, c.adminFlags, report.FormatLocks, func(ctx context.Context, s *session) (admin.LockReport, error) {
		return s.ListLocks(ctx, admin.LockRequest{Limit: c.Limit, Contended: c.Contended})
	})
}

type loadCommand struct{ adminFlags }

func (c *loadCommand) Run(ctx context.Context) error {
	return runRequest(ctx, c.adminFlags, report.FormatLoad, func(ctx context.Context, s *session) (admin.LoadReport, error) {
		return s.GetLoad(ctx)
	})
}

type peersCommand struct {
	adminFlags
	Links bool `help:"List every connection instead of one summary per server."`
}

func (c *peersCommand) Run(ctx context.Context) error {
	format := report.FormatPeers
	if c.Links {
		format = report.FormatPeerLinks
	}
	return runRequest(ctx, c.adminFlags, format, func(ctx context.Context, s *session) (admin.PeerReport, error) {
		return s.ListPeers(ctx)
	})
}

type uploadsCommand struct {
	adminFlags
}

func (c *uploadsCommand) Run(ctx context.Context) error {
	return runRequest(ctx, c.adminFlags, report.FormatUploads, func(ctx context.Context, s *session) (admin.UploadReport, error) {
		return s.MeasureUploads(ctx)
	})
}
