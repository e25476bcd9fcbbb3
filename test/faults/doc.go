// Package faults checks the guarantees in docs/guarantees.md while servers,
// links and disks fail, on real processes and through S3.
package faults
