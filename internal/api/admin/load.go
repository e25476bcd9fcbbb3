package admin

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"skerry/internal/api/admission"
	"skerry/internal/base/fair"
	"skerry/internal/format/rpc"
)

// The mean waits at which a resource counts as saturated.
const (
	// saturatedProcessorWait is half of the scheduling delay at which admission control limits the requests.
	saturatedProcessorWait = 10 * time.Millisecond
	// saturatedWait is about four seeks. A hard disk that is half idle stays well below it.
	saturatedWait = 50 * time.Millisecond
)

// OwnerLoad is the use of a resource by one access key or background task.
type OwnerLoad struct {
	ID fair.Owner `json:"id"`
	// Name is an access key ID or a task. It is "owner-" and the ID in hexadecimal if no server knows the key.
	Name        string `json:"name"`
	IsAccessKey bool   `json:"is_access_key"`
	// Share is the owner's fraction of the use by all owners.
	Share       float64 `json:"share"`
	StartRate   float64 `json:"starts_per_second"`
	RefusalRate float64 `json:"refusals_per_second"`
	// MeanWait is the time in the queue. For the processors, it includes one scheduling delay.
	MeanWait    time.Duration `json:"mean_wait_ns"`
	QueuedCount int           `json:"queued"`
}

// ResourceLoad is the use of one resource of one server in the last 5 to 10 seconds.
type ResourceLoad struct {
	Server   string             `json:"server"`
	Resource admission.Resource `json:"resource"`
	// Name is the path of a disk or the index of a set, and otherwise empty.
	Name string `json:"name,omitempty"`
	// IsSaturated means that the work of some access key waits long or is refused. Background tasks always wait.
	IsSaturated bool `json:"saturated"`
	// Owners is sorted by descending Share.
	Owners []OwnerLoad `json:"owners"`
}

// LoadReport lists the resources that were recently used, on every reachable server.
type LoadReport struct {
	Resources []ResourceLoad  `json:"resources"`
	Failures  []ServerFailure `json:"failures"`
}

// GetLoad gathers the load of every server.
func (s *CommandServer) GetLoad(ctx context.Context) LoadReport {
	loads, failures := callAllServers[[]ResourceLoad](ctx, s, rpc.GetLoad, noArguments{})
	report := LoadReport{Resources: append([]ResourceLoad{}, slices.Concat(loads...)...), Failures: s.listFailures(failures)}
	completeOwnerNames(report.Resources)
	return report
}

// completeOwnerNames copies the access key IDs from the gateways to the servers that have seen only their hashes.
func completeOwnerNames(resources []ResourceLoad) {
	names := map[fair.Owner]string{}
	for _, resource := range resources {
		for _, owner := range resource.Owners {
			if owner.Name != owner.ID.String() {
				names[owner.ID] = owner.Name
			}
		}
	}
	for _, resource := range resources {
		for index, owner := range resource.Owners {
			resource.Owners[index].Name = cmp.Or(names[owner.ID], owner.Name)
		}
	}
}

// GetLocalLoad returns the recently used resources of this server.
func (s *CommandServer) GetLocalLoad() (loads []ResourceLoad) {
	usages := s.options.Admission.ListUsage()
	for _, local := range s.options.Disks.ListDisks() {
		if local.Store != nil {
			usages = append(usages, admission.ResourceUsage{Resource: admission.ResourceDisk, Name: local.Path, Owners: local.Store.ListUsage()})
		}
	}
	for _, usage := range usages {
		if len(usage.Owners) > 0 {
			loads = append(loads, s.describeLoad(usage))
		}
	}
	return loads
}

func (s *CommandServer) describeLoad(resource admission.ResourceUsage) ResourceLoad {
	load := ResourceLoad{Server: s.getLocalName(), Resource: resource.Resource, Name: resource.Name}
	var schedulingDelay time.Duration
	maxWait := saturatedWait
	if resource.Resource == admission.ResourceProcessors {
		schedulingDelay = s.options.Admission.GetSchedulingDelay()
		maxWait = saturatedProcessorWait
	}
	var totalCostRate float64
	for _, usage := range resource.Owners {
		totalCostRate += usage.CostRate
	}
	for _, usage := range resource.Owners {
		owner := OwnerLoad{
			ID: usage.Owner, Name: cmp.Or(s.options.Admission.FindAccessKeyID(usage.Owner), usage.Owner.String()),
			IsAccessKey: usage.Owner.IsAccessKey(), StartRate: usage.StartRate, RefusalRate: usage.RefusalRate,
			MeanWait: usage.MeanWait + schedulingDelay, QueuedCount: usage.QueuedCount,
		}
		if totalCostRate > 0 {
			owner.Share = usage.CostRate / totalCostRate
		}
		if owner.IsAccessKey && (owner.MeanWait >= maxWait || owner.RefusalRate > 0) {
			load.IsSaturated = true
		}
		load.Owners = append(load.Owners, owner)
	}
	return load
}

// LoadSummary combines the resources of one kind. If some are saturated, Owners describes only those.
type LoadSummary struct {
	Resource  admission.Resource `json:"resource"`
	UsedCount int                `json:"used"`
	// Saturated has the server and name of each saturated resource.
	Saturated []string `json:"saturated"`
	// Owners starts with the likely cause: the owner that is refused most, or else the one with the largest share.
	// The share alone would blame commits, which fill the time that reads leave.
	Owners []OwnerLoad `json:"owners"`
}

// Summarize returns one summary for each kind of resource, in the order of their names.
func (r LoadReport) Summarize() (summaries []LoadSummary) {
	byKind := map[admission.Resource][]ResourceLoad{}
	for _, load := range r.Resources {
		byKind[load.Resource] = append(byKind[load.Resource], load)
	}
	for _, kind := range slices.Sorted(maps.Keys(byKind)) {
		loads := byKind[kind]
		summary := LoadSummary{Resource: kind, UsedCount: len(loads)}
		saturated := slices.DeleteFunc(slices.Clone(loads), func(load ResourceLoad) bool { return !load.IsSaturated })
		for _, load := range saturated {
			summary.Saturated = append(summary.Saturated, strings.TrimSpace(load.Server+" "+load.Name))
		}
		if len(saturated) > 0 {
			loads = saturated
		}
		summary.Owners = sumOwnerLoads(loads)
		summaries = append(summaries, summary)
	}
	return summaries
}

func sumOwnerLoads(loads []ResourceLoad) []OwnerLoad {
	sums := map[fair.Owner]OwnerLoad{}
	for _, load := range loads {
		for _, owner := range load.Owners {
			sum := sums[owner.ID]
			owner.Share = sum.Share + owner.Share/float64(len(loads))
			owner.StartRate += sum.StartRate
			owner.RefusalRate += sum.RefusalRate
			owner.QueuedCount += sum.QueuedCount
			if sum.StartRate > 0 {
				owner.MeanWait += time.Duration(float64(sum.MeanWait-owner.MeanWait) * sum.StartRate / owner.StartRate)
			}
			sums[owner.ID] = owner
		}
	}
	return slices.SortedFunc(maps.Values(sums), func(a, b OwnerLoad) int {
		return cmp.Or(cmp.Compare(b.RefusalRate, a.RefusalRate), cmp.Compare(b.Share, a.Share), cmp.Compare(a.Name, b.Name))
	})
}
