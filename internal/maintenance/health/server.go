package health

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

const (
	// maxClockSkew is far below the 15 minutes at which request signatures fail.
	maxClockSkew = time.Minute
	// A certificate is due for renewal in its last maxRenewalPeriod, or in
	// the last 1/renewalDivisor of its validity if that is shorter.
	maxRenewalPeriod = 14 * 24 * time.Hour
	renewalDivisor   = 6
)

// Certificate describes the certificate that a server presents on its S3 port.
type Certificate struct {
	NotBefore time.Time `json:"not_before"`
	NotAfter  time.Time `json:"not_after"`
	// ReloadError says why the server does not use the current content of the files.
	ReloadError string `json:"reload_error,omitempty"`
}

// CheckValidity returns an error if clients reject the certificate at now.
func (c Certificate) CheckValidity(now time.Time) error {
	switch {
	case now.After(c.NotAfter):
		return fmt.Errorf("the certificate expired at %s", formatTime(c.NotAfter))
	case now.Before(c.NotBefore):
		return fmt.Errorf("the certificate is not valid before %s", formatTime(c.NotBefore))
	}
	return nil
}

func (d diagnosis) examineServers(servers []ServerStatus, joiningNames []string) {
	expectedCount := len(servers)
	var reachable []*ServerStatus
	duplicates := map[string]string{}
	for index := range servers {
		server := &servers[index]
		if server.State == ServerUnreachable && slices.Contains(joiningNames, server.Name) {
			d.add(ProblemUnfinishedChange, server.Name, "it was added, and no data moves until it runs")
			expectedCount--
			continue
		}
		if server.State == ServerUnreachable {
			d.add(ProblemServerUnreachable, server.Name, server.Cause)
			continue
		}
		reachable = append(reachable, server)
		maps.Copy(duplicates, server.DuplicatePeers)
		d.examineServer(server)
	}
	if len(reachable) == 0 {
		return
	}
	if 2*len(reachable) <= expectedCount {
		d.add(ProblemMinorityView, "this report", fmt.Sprintf(
			"it covers only %d of %d servers; if they are cut off, the others may still be serving", len(reachable), expectedCount))
	}
	d.examineLinks(reachable)
	for _, name := range slices.Sorted(maps.Keys(duplicates)) {
		d.add(ProblemDuplicateServer, name, duplicates[name])
	}
	d.compareRootKeys(reachable)
	d.compareClocks(reachable)
}

func (d diagnosis) examineServer(server *ServerStatus) {
	if server.State == ServerDraining {
		d.add(ProblemServerDraining, server.Name, "it is not ready until a restart or `skerry drain --cancel`")
	}
	if server.RotatingSecrets {
		d.add(ProblemUnfinishedChange, server.Name, "it still accepts a previous secret; finish the rotation")
	}
	if server.FinalizingUpgrade {
		d.add(ProblemUnfinishedChange, server.Name, "run `skerry upgrade finalize` again")
	}
	if server.Certificate != nil {
		d.examineCertificate(server.Name, *server.Certificate, server.Time)
	}
}

// examineLinks needs both ends of a link. One alone also reports a peer that has just started or resumed.
func (d diagnosis) examineLinks(reachable []*ServerStatus) {
	for index, server := range reachable {
		for _, peer := range reachable[index+1:] {
			if slices.Contains(server.DisconnectedPeers, peer.Name) && slices.Contains(peer.DisconnectedPeers, server.Name) {
				d.add(ProblemLinkDown, server.Name+" and "+peer.Name, "both run, but have no connection; requests through them tolerate one failure fewer")
			}
		}
	}
}

// mergeObservedProblems adds one problem for each kind and subject, however many servers have observed it.
func (d diagnosis) mergeObservedProblems(servers []ServerStatus) {
	var problems []Problem
	for _, server := range servers {
		problems = append(problems, server.ObservedProblems...)
	}
	compare := func(a, b Problem) int { return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Subject, b.Subject)) }
	slices.SortStableFunc(problems, compare)
	for _, problem := range slices.CompactFunc(problems, func(a, b Problem) bool { return compare(a, b) == 0 }) {
		d.add(problem.Kind, problem.Subject, problem.Detail)
	}
}

func (d diagnosis) examineCertificate(server string, certificate Certificate, now time.Time) {
	renewalPeriod := min(maxRenewalPeriod, certificate.NotAfter.Sub(certificate.NotBefore)/renewalDivisor)
	switch err := certificate.CheckValidity(now); {
	case err != nil:
		d.add(ProblemCertificateInvalid, server, err.Error())
	case certificate.ReloadError != "":
		d.add(ProblemCertificateRenewal, server, "it keeps the previous certificate until a restart: "+certificate.ReloadError)
	case certificate.NotAfter.Sub(now) < renewalPeriod:
		d.add(ProblemCertificateRenewal, server, "the certificate expires at "+formatTime(certificate.NotAfter))
	}
}

// compareRootKeys reports the servers that reject the most widely accepted root key.
// During a rotation a server accepts two, one of which all servers share.
func (d diagnosis) compareRootKeys(servers []*ServerStatus) {
	serverCounts, commonKey := map[string]int{}, ""
	for _, server := range servers {
		for _, key := range server.RootKeyFingerprints {
			serverCounts[key]++
			if serverCounts[key] > serverCounts[commonKey] {
				commonKey = key
			}
		}
	}
	for _, server := range servers {
		if commonKey != "" && !slices.Contains(server.RootKeyFingerprints, commonKey) {
			d.add(ProblemRootKeyDiffers, server.Name, fmt.Sprintf(
				"it rejects the root key of %d of %d servers; correct its cluster.yaml and restart it", serverCounts[commonKey], len(servers)))
		}
	}
}

func (d diagnosis) compareClocks(servers []*ServerStatus) {
	byTime := slices.SortedFunc(slices.Values(servers), func(a, b *ServerStatus) int { return a.Time.Compare(b.Time) })
	median := byTime[(len(byTime)-1)/2].Time
	for _, server := range servers {
		switch skew := server.Time.Sub(median).Round(time.Second); {
		case skew > maxClockSkew:
			d.add(ProblemClockSkew, server.Name, fmt.Sprintf("its clock is %v ahead of the median", skew))
		case skew < -maxClockSkew:
			d.add(ProblemClockSkew, server.Name, fmt.Sprintf("its clock is %v behind the median", -skew))
		}
	}
}
