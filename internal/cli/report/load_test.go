package report

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"skerry/internal/api/admin"
	"skerry/internal/api/admission"
)

func TestLoadNamesTheOwnersOfOnlyTheSaturatedResources(t *testing.T) {
	describeDisk := func(path string, startRate float64, meanWait time.Duration) admin.ResourceLoad {
		return admin.ResourceLoad{Server: "server0", Resource: admission.ResourceDisk, Name: path, IsSaturated: true, Owners: []admin.OwnerLoad{
			{ID: 1, Name: "JOB", IsAccessKey: true, Share: 0.75, StartRate: startRate, MeanWait: meanWait, QueuedCount: 2, RefusalRate: 0.1},
			{ID: 2, Name: "repair", Share: 0.25},
		}}
	}
	idle := admin.ResourceLoad{Resource: admission.ResourceDisk, Owners: []admin.OwnerLoad{{ID: 3, Name: "sweep", Share: 1}}}
	assert.Equal(t, `Saturated: disk (server0 /a, server0 /b). 75% of the use is by key JOB.

RESOURCE  SATURATED  OWNER        SHARE  STARTED/S  MEAN WAIT  QUEUED  REFUSED/S
disk      2/3        key JOB      75%    40         200.0ms    4       1
disk      2/3        task repair  25%    0          -          0       0
`, FormatLoad(admin.LoadReport{Resources: []admin.ResourceLoad{
		describeDisk("/a", 30, 100*time.Millisecond), describeDisk("/b", 10, 500*time.Millisecond), idle,
	}}))
	assert.Contains(t, FormatLoad(admin.LoadReport{Resources: []admin.ResourceLoad{idle}}), "No resource is saturated.")
}
