package main

import (
	"context"
	"fmt"
	"math"
	"time"

	"skerry/internal/api/adminclient"
	"skerry/internal/base/clock"
	"skerry/internal/maintenance/health"
)

const (
	statusPollInterval = 500 * time.Millisecond
	unlimitedWait      = time.Duration(math.MaxInt64)
)

// retryWhileUnreachable repeats request until it reaches a running server, or until deadline.
func retryWhileUnreachable[Result any](ctx context.Context, deadline time.Time, request func(context.Context) (Result, error)) (Result, error) {
	var printer progressPrinter
	for {
		result, err := request(ctx)
		if !adminclient.IsUnreachable(err) || ctx.Err() != nil || !time.Now().Before(deadline) {
			return result, err
		}
		printer.printIfChanged(fmt.Sprintf("Waiting: %v\n", err))
		if !clock.Sleep(ctx, statusPollInterval) {
			return result, context.Cause(ctx)
		}
	}
}

// pollStatus passes each status to visit until visit reports that it is done. An unreachable endpoint is an error only after deadline.
func (f adminFlags) pollStatus(ctx context.Context, deadline time.Time, visit func(*health.ClusterStatus) (isDone bool, err error)) error {
	s, err := retryWhileUnreachable(ctx, deadline, f.openSession)
	if err != nil {
		return err
	}
	defer s.Close()
	getStatus := func(ctx context.Context) (*health.ClusterStatus, error) {
		ctx, cancel := context.WithTimeout(ctx, f.Timeout)
		defer cancel()
		return s.GetStatus(ctx)
	}
	for {
		status, err := retryWhileUnreachable(ctx, deadline, getStatus)
		if err != nil {
			return err
		}
		if isDone, err := visit(status); isDone || err != nil {
			return err
		}
		if !clock.Sleep(ctx, statusPollInterval) {
			return context.Cause(ctx)
		}
	}
}
