package replica

import "skerry/internal/kv/lock"

// GetLockTable requires a voting disk of set.
func (s *Service) GetLockTable(set int) *lock.Table {
	r, err := s.findVotingReplica(set)
	if err != nil {
		panic(err)
	}
	return r.table.Load()
}
