package server

// OccupyBulkReads takes all slots of the disk of set for good, as reads do that hang in the kernel.
func (s *Server) OccupyBulkReads(set int) bool {
	state, err := s.findDiskState(set)
	return err == nil && state.bulkReads.TryAcquire(maxBulkReads)
}
