package bucketconfig

// CountAccessEntries returns the number of buckets whose policy is cached.
func (c *Cache) CountAccessEntries() int { return len(c.access.entries.Values()) }
