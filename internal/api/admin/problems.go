package admin

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"skerry/internal/maintenance/health"
)

// minDisconnectedDuration exceeds the time in which two running servers connect.
const minDisconnectedDuration = 5 * time.Second

func (s *CommandServer) listDisconnectedPeers() (names []string) {
	for _, server := range s.options.Layout.Current().ListMembers() {
		if server < s.options.Transport.CountServers() && s.options.Transport.Health().GetDisconnectedDuration(server) >= minDisconnectedDuration {
			names = append(names, s.getServerName(server))
		}
	}
	return names
}

// listObservedProblems returns the problems of clients, buckets and flash that this server has seen.
func (s *CommandServer) listObservedProblems() (problems []health.Problem) {
	for _, client := range s.options.Records.ListSkewedClients() {
		direction := "ahead"
		if client.Offset < 0 {
			direction = "behind"
		}
		detail := fmt.Sprintf("its clock is %v %s, so some of its writes need a retry", client.Offset.Abs().Round(time.Second), direction)
		problems = append(problems, health.Problem{Kind: health.ProblemClientClockSkew, Subject: client.Name, Detail: detail})
	}
	for _, bucket := range s.options.Quotas.ListFullBuckets() {
		detail := fmt.Sprintf("it refuses writes: %s used, and the quota is %s",
			humanize.IBytes(uint64(bucket.UsedBytes)), humanize.IBytes(uint64(bucket.QuotaBytes)))
		problems = append(problems, health.Problem{Kind: health.ProblemQuotaExceeded, Subject: "bucket " + bucket.Name, Detail: detail})
	}
	for bucket, cause := range s.options.Expiry.ListFailures() {
		subject := "bucket " + bucket
		if bucket == "" {
			subject = "all buckets"
		}
		problems = append(problems, health.Problem{Kind: health.ProblemLifecycleFailing, Subject: subject, Detail: cause.Error()})
	}
	return append(problems, s.listPlaintextProblems()...)
}
