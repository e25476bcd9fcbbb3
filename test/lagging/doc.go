// Package lagging checks that one slow server, link or disk does not delay requests. It runs in
// virtual time, so its latencies count modelled round trips and disk accesses, not the machine's speed.
package lagging
