package quota

// SelectCoordinator returns the index of the server that decides about writes into bucket.
func (e *Enforcer) SelectCoordinator(bucket string) int { return e.selectCoordinator(bucket) }

// GetLimit returns the quota that this server enforces for bucket.
func (e *Enforcer) GetLimit(bucket string) int64 {
	return e.current.Load().ledgers[bucket].getSummary().maxBytes
}
