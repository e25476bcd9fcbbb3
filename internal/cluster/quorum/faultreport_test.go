package quorum

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// sendReports sends one report from each of the servers at positions 1 to ParityCount + 1.
func (s *scriptedSet) sendReports(condition DiskCondition) {
	for position := 1; position <= s.ParityCount+1; position++ {
		sender := &s.disks[position]
		sender.condition = condition
		sender.reporter.sendReport(sender.sets.ListServing())
	}
}

// After a partition, the queued reports of a sender arrive together.
func TestLaterReportWithdrawsFullDisk(t *testing.T) {
	const deliveryDuration = faultReportLifetime / 10
	for name, later := range map[string]DiskCondition{"empty report": {}, "other condition": {Delays: ComputeDelays(0, time.Second, false)}} {
		t.Run(name, func(t *testing.T) {
			runScriptedSet(t, func(t *testing.T, s *scriptedSet) {
				s.sendReports(DiskCondition{IsFull: true})
				s.sendReports(DiskCondition{IsFull: true})
				time.Sleep(deliveryDuration)
				require.True(t, s.IsFull())

				s.sendReports(later)
				time.Sleep(deliveryDuration)
				require.False(t, s.IsFull())
			})
		})
	}
}

func TestRegainedSpaceIsReportedBeforeTheNextInterval(t *testing.T) {
	runScriptedSet(t, func(t *testing.T, s *scriptedSet) {
		s.sendReports(DiskCondition{IsFull: true})
		for _, isFull := range []bool{true, false} {
			time.Sleep(faultReportInterval / 10)
			for position := range s.disks {
				s.disks[position].condition.IsFull = isFull
				s.disks[position].reporter.ReportRegainedSpace()
			}
			time.Sleep(faultReportInterval / 10)
			require.Equal(t, isFull, s.IsFull())
		}
	})
}

func TestReportDoesNotWithdrawRefusalThatItsSenderHasNotReported(t *testing.T) {
	runScriptedSet(t, func(t *testing.T, s *scriptedSet) {
		for position := range s.Servers {
			s.Health[position].RecordFull()
		}
		s.sendReports(DiskCondition{Delays: ComputeDelays(0, time.Second, false)})
		time.Sleep(faultReportLifetime / 10)
		require.True(t, s.Health[1].reportedFull.get())
	})
}
