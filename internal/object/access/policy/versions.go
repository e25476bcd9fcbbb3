package policy

// actionPairs pairs each action on an object with the one that a request with a version ID needs instead.
var actionPairs = [...]struct{ current, version Action }{
	{GetObject, GetObjectVersion},
	{GetObjectAttributes, GetObjectVersionAttributes},
	{GetObjectTagging, GetObjectVersionTagging},
	{PutObjectTagging, PutObjectVersionTagging},
	{DeleteObjectTagging, DeleteObjectVersionTagging},
	{GetObjectACL, GetObjectVersionACL},
	{PutObjectACL, PutObjectVersionACL},
	{DeleteObject, DeleteObjectVersion},
}

// ForVersion returns the action that replaces a in a request with a version ID.
func (a Action) ForVersion() Action {
	for _, pair := range &actionPairs {
		if pair.current == a {
			return pair.version
		}
	}
	return a
}

// ForCurrentVersion is the inverse of ForVersion.
func (a Action) ForCurrentVersion() Action {
	for _, pair := range &actionPairs {
		if pair.version == a {
			return pair.current
		}
	}
	return a
}
