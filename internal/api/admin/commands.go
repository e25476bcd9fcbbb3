package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/cluster/transport"
	"skerry/internal/config"
	"skerry/internal/format/rpc"
	"skerry/internal/maintenance/heal"
	"skerry/internal/maintenance/health"
	"skerry/internal/maintenance/pace"
	"skerry/internal/storage/localdisk"
)

const (
	// replaceTimeout covers closing the previous store and formatting the new one.
	replaceTimeout = 45 * time.Second
	// connectTimeout is how long a replacement waits for a server that is starting.
	connectTimeout       = 5 * time.Second
	connectRetryInterval = 100 * time.Millisecond
)

// DiskRequest names a disk by its server and its configured path.
type DiskRequest struct {
	Server string `json:"server"`
	Path   string `json:"path"`
	// AllowsDirectory lets ReplaceDisk format a path of a real host at which no filesystem is mounted.
	AllowsDirectory bool `json:"allows_directory,omitempty"`
}

func (s *CommandServer) findServer(name string) (int, error) {
	index, err := config.FindMachine(s.listMachines(), name)
	if err != nil {
		return 0, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	return index, nil
}

// ReplaceDisk adopts an empty disk and starts its rebuild.
func (s *CommandServer) ReplaceDisk(ctx context.Context, request DiskRequest) (health.DiskStatus, error) {
	server, err := s.findServer(request.Server)
	if err != nil {
		return health.DiskStatus{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout+replaceTimeout+queryTimeout)
	defer cancel()
	var status health.DiskStatus
	for start := time.Now(); ; {
		method := rpc.ReplaceDisk
		if request.AllowsDirectory && !s.acceptsEveryDirectory(server) {
			method = rpc.ReplaceDirectory
		}
		status, err = callServer[health.DiskStatus](ctx, s, server, method, request.Path)
		if !errors.Is(err, transport.ErrNotSent) || time.Since(start) >= connectTimeout || !clock.Sleep(ctx, connectRetryInterval) {
			break
		}
	}
	if refusal, ok := errors.AsType[*transport.RemoteError](err); ok {
		return status, fmt.Errorf("%w: %s", ErrInvalidRequest, refusal.Message)
	} else if err != nil {
		return status, fmt.Errorf("%s must be running to adopt a disk: %w", request.Server, err)
	}
	return status, nil
}

func (s *CommandServer) replaceLocalDisk(ctx context.Context, path string) (health.DiskStatus, error) {
	if s.options.Config.Servers[s.options.Transport.Self()].IsLocal() {
		return s.replaceLocalDirectory(ctx, path)
	}
	return s.adoptDisk(ctx, path, s.options.Disks.ReplaceMounted)
}

func (s *CommandServer) replaceLocalDirectory(ctx context.Context, path string) (health.DiskStatus, error) {
	return s.adoptDisk(ctx, path, s.options.Disks.Replace)
}

func (s *CommandServer) adoptDisk(ctx context.Context, path string, replace func(context.Context, string) (localdisk.Status, error)) (health.DiskStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, replaceTimeout)
	defer cancel()
	// An added server whose disks are all empty learns of its own addition from a peer, shortly after it connects.
	for layout := s.options.Layout.Current(); s.options.Transport.Self() >= len(layout.Servers); layout = s.options.Layout.Current() {
		if _, err := s.options.Layout.WaitForEpoch(ctx, layout.Epoch+1, replaceTimeout); err != nil {
			return health.DiskStatus{}, fmt.Errorf("%s has not received the layout that adds it: %w", s.getLocalName(), err)
		}
	}
	local, err := replace(ctx, path)
	if err != nil {
		return health.DiskStatus{}, err
	}
	return s.describeDisk(local), nil
}

// LostDiskReport is the result of DeclareLost.
type LostDiskReport struct {
	Set      int `json:"set"`
	Position int `json:"position"`
	// RecordedCount is the number of the set's disks that stored the declaration.
	RecordedCount int             `json:"recorded_count"`
	Failures      []ServerFailure `json:"failures"`
}

type diskPosition struct{ Set, Position int }

// DeclareLost tells a set to stop waiting for a disk that is out of service.
func (s *CommandServer) DeclareLost(ctx context.Context, request DiskRequest) (LostDiskReport, error) {
	server, err := s.findServer(request.Server)
	if err != nil {
		return LostDiskReport{}, err
	}
	owner := s.GetStatus(ctx).FindServer(s.getServerName(server))
	if owner == nil {
		return LostDiskReport{}, fmt.Errorf("%w: %s: %w", ErrInvalidRequest, request.Server, errRetired)
	}
	disks := owner.Disks
	index := slices.IndexFunc(disks, func(d health.DiskStatus) bool { return d.Path == request.Path })
	if index < 0 {
		return LostDiskReport{}, fmt.Errorf("%w: %s has no disk %s", ErrInvalidRequest, request.Server, request.Path)
	}
	lost := disks[index]
	if lost.State.IsInService() {
		return LostDiskReport{}, fmt.Errorf("%w: %s on %s is in service", ErrInvalidRequest, lost.Path, lost.Server)
	}
	replies, failures := callAllServers[bool](ctx, s, rpc.DeclareLost, diskPosition{lost.Set, lost.Position})
	report := LostDiskReport{Set: lost.Set, Position: lost.Position, Failures: s.listFailures(failures)}
	for _, isRecorded := range replies {
		if isRecorded {
			report.RecordedCount++
		}
	}
	if report.RecordedCount == 0 {
		return report, fmt.Errorf("no disk of set %d is in service to record the declaration", lost.Set)
	}
	return report, nil
}

func (s *CommandServer) recordLostDisk(ctx context.Context, lost diskPosition) (isRecorded bool, err error) {
	layout := s.options.Layout.Current()
	if uint(lost.Set) >= uint(len(layout.Sets)) || uint(lost.Position) >= uint(layout.Geometry.DiskCount) {
		return false, fmt.Errorf("set=%d, position=%d is not in the topology", lost.Set, lost.Position)
	}
	if s.options.Replicas.Store(lost.Set) == nil {
		return false, nil
	}
	s.options.Logger.Warn("operator declared a disk lost", "set", lost.Set, "position", lost.Position)
	return true, s.options.Replicas.DeclareLost(ctx, lost.Set, lost.Position)
}

// ThrottleReport is the result of SetThrottle.
type ThrottleReport struct {
	pace.Limits
	Failures []ServerFailure `json:"failures"`
}

// SetThrottle changes the healing limits of every reachable server until it restarts.
func (s *CommandServer) SetThrottle(ctx context.Context, limits pace.Limits) (ThrottleReport, error) {
	if err := limits.Validate(); err != nil {
		return ThrottleReport{}, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	_, failures := callAllServers[noArguments](ctx, s, rpc.SetThrottle, limits)
	return ThrottleReport{Limits: limits, Failures: s.listFailures(failures)}, nil
}

func (s *CommandServer) setLocalThrottle(_ context.Context, limits pace.Limits) (noArguments, error) {
	s.options.Logger.Info("operator set the healing throttle", "min", limits.MinDutyCycle, "max", limits.MaxDutyCycle)
	return noArguments{}, s.options.Pacer.SetLimits(limits)
}

// SweepRequest selects what to verify. The zero value selects everything.
type SweepRequest struct {
	Sets   []int  `json:"sets,omitempty"`
	Bucket string `json:"bucket,omitempty"`
	Prefix string `json:"prefix,omitempty"`
}

// SweepReport is the result of StartSweep.
type SweepReport struct {
	DiskCount int             `json:"disk_count"`
	Failures  []ServerFailure `json:"failures"`
}

// StartSweep queues the verification and repair of every selected shard.
func (s *CommandServer) StartSweep(ctx context.Context, request SweepRequest) (SweepReport, error) {
	if request.Sets != nil && len(request.Sets) == 0 {
		return SweepReport{}, fmt.Errorf("%w: the list of sets is empty; omit it to sweep all sets", ErrInvalidRequest)
	}
	for _, set := range request.Sets {
		if setCount := len(s.options.Layout.Current().Sets); set < 0 || set >= setCount {
			return SweepReport{}, fmt.Errorf("%w: set %d is outside 0 to %d", ErrInvalidRequest, set, setCount-1)
		}
	}
	if request.Bucket != "" || request.Prefix != "" {
		if _, err := s.options.Buckets.GetBucket(ctx, request.Bucket); err != nil {
			return SweepReport{}, err
		}
	}
	counts, failures := callAllServers[int](ctx, s, rpc.StartSweep, request)
	report := SweepReport{Failures: s.listFailures(failures)}
	for _, count := range counts {
		report.DiskCount += count
	}
	return report, nil
}

func (s *CommandServer) startLocalSweep(_ context.Context, request SweepRequest) (diskCount int, err error) {
	return s.options.Healer.StartSweep(heal.SweepRequest{Sets: request.Sets, Bucket: request.Bucket, Key: request.Prefix})
}
