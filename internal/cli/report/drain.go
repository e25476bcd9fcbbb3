package report

import "skerry/internal/api/admin"

// FormatDrain describes the progress of a drain.
func FormatDrain(drain admin.DrainReport) string {
	var d document
	switch {
	case !drain.Draining:
		d.addLine("%s is in service.", drain.Server)
	case drain.TransferCount > 0:
		d.addLine("%s is waiting for %s.", drain.Server, formatQuantity(drain.TransferCount, "transfer"))
	case !drain.Drained:
		d.addLine("%s is waiting for s3.drain_delay to pass.", drain.Server)
	default:
		d.addLine("%s is drained and can be stopped.", drain.Server)
		if drain.NewRequestCount > 0 {
			d.addLine("It received %s in the last second, from clients that ignore its readiness.", formatQuantity(drain.NewRequestCount, "new request"))
		}
	}
	return d.String()
}
