// Package events tests that the events at a webhook match the writes that clients have made, also under faults.
//
// With -seeds N, the test in virtual time runs N further schedules. With -outage 10m, the test of
// server processes keeps its webhook down for that long.
package events
