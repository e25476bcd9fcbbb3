package adminclient

import "strings"

// isAllowsDirectoryUnknown reports whether a server of commit 8726206 has refused admin.DiskRequest.AllowsDirectory
// before executing the request. That release accepts a directory without the field.
func isAllowsDirectoryUnknown(err error) bool {
	return err != nil && strings.Contains(err.Error(), `unknown field "allows_directory"`)
}
