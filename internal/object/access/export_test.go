package access

// GetRefreshCount returns the number of table reads that lookups have caused.
func (s *KeyStore) GetRefreshCount() uint64 { return s.attemptCount.Load() }
