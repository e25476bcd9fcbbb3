package quota

// SelectCoordinator returns the index of the server that decides about writes into bucket.
func (e *Enforcer) SelectCoordinator(bucket string) int { return e.selectCoordinator(bucket) }
