// Package faults checks the guarantees in docs/guarantees.md while servers,
// links and disks fail: on real processes through S3 where possible, and
// otherwise on in-process servers in virtual time.
package faults
