package sendtime

import (
	"slices"
	"time"
)

const (
	maxSkewedClientCount = 16
	// skewReportDuration is how long a client is listed after its latest retry.
	skewReportDuration = 15 * time.Minute
)

// SkewedClient is a client whose retry has shown that its clock is wrong.
type SkewedClient struct {
	Name string // see Signature.Client
	// Offset is positive for a clock that is ahead.
	Offset time.Duration

	observedAt time.Time
}

func (r *Refusals) recordSkewedClient(name string, lag time.Duration) {
	r.skewedClients.Set(name, SkewedClient{Name: name, Offset: -lag, observedAt: time.Now()}, 1)
}

// ListSkewedClients returns the clients that recently needed a retry at this gateway because of their clocks.
func (r *Refusals) ListSkewedClients() []SkewedClient {
	return slices.DeleteFunc(r.skewedClients.Values(), func(client SkewedClient) bool {
		return time.Since(client.observedAt) > skewReportDuration
	})
}
