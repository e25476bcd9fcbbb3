package quorum

// SelectIndexReaders returns up to count of candidates, preferring disks that answer an index read promptly.
func (s *Set) SelectIndexReaders(count int, candidates Mask) Mask {
	return s.selectPositions(count, s.AllPositions()&^candidates, true)
}
