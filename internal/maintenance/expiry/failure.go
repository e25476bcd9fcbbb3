package expiry

// failureStreak is a series of failures without a complete success between them.
type failureStreak struct {
	count   int
	lastErr error
}

func (f *failureStreak) addFailure(err error) {
	f.count++
	f.lastErr = err
}

// isPersistent excludes a single failure, which the restart of a server can cause.
func (f *failureStreak) isPersistent() bool { return f.count > 1 }

// ListFailures returns, by bucket, the latest error of the scans that have failed repeatedly since their last pass
// without an error. The empty name stands for the listing of all buckets' rules. The map is read-only.
func (s *Scheduler) ListFailures() map[string]error {
	if failures := s.failures.Load(); failures != nil {
		return *failures
	}
	return nil
}

func (s *Scheduler) publishFailures() {
	failures := map[string]error{}
	if s.listingFailures.isPersistent() {
		failures[""] = s.listingFailures.lastErr
	}
	for _, j := range s.jobs {
		if j.failures.isPersistent() {
			failures[j.bucket] = j.failures.lastErr
		}
	}
	s.failures.Store(&failures)
}
