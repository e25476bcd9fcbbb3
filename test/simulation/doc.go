// Package simulation tests the production servers under seeded random faults, on
// a virtual clock, network and disks. README.md describes how to run and replay seeds.
package simulation
