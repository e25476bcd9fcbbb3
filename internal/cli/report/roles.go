package report

import (
	"cmp"
	"fmt"

	"skerry/internal/api/admin"
)

// FormatCreatedRole shows what a client needs to assume a role.
func FormatCreatedRole(role admin.Role) string {
	var d document
	d.addRow("ARN:", role.ARN)
	d.addRow("Max duration:", role.MaxDuration.String())
	return d.String()
}

// FormatRoles shows one row per role.
func FormatRoles(roles []admin.Role) string {
	var d document
	d.addRow("ARN", "ID", "MAX DURATION", "CREATED", "DESCRIPTION")
	for _, role := range roles {
		d.addRow(role.ARN, role.ID, role.MaxDuration.String(), formatTime(role.Created), cmp.Or(role.Description, "-"))
	}
	return d.String()
}

// FormatDeletedRole confirms a deletion.
func FormatDeletedRole(role admin.RoleName) string {
	return fmt.Sprintf("Deleted role %s. All servers reject its temporary credentials.\n", role.Name)
}
