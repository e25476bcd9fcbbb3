// Package seeded derives the keys, sizes and metadata of a genomics cluster's objects from a seed.
// The keys follow Cromwell, Nextflow, Hail and Zarr, and are as sparse as those of one set in 36.
//
// test/harddisk writes these objects directly to disks, and the load generator verifies reads of them.
package seeded

import (
	"encoding/binary"
	"fmt"
	"math"
	"strconv"

	"github.com/zeebo/xxh3"
)

const (
	// DirectorySize objects with consecutive indexes share a prefix. SmallPerDirectory of them are small.
	DirectorySize     = 100
	SmallPerDirectory = 89
	// RunSize objects with consecutive indexes belong to one run of a workflow.
	RunSize = 100 * DirectorySize
	// MaxCount keeps the numbers in the keys at a fixed width.
	MaxCount = 1_000_000_000

	// A large object has PartCount parts of PartSize bytes.
	PartCount = 120
	PartSize  = 8 << 20

	// In each directory, every mediumStride-th object from firstMediumSlot on is medium. In every
	// largeStride-th directory, the first of those is large instead.
	firstMediumSlot = 4
	mediumStride    = 9
	largeStride     = 7

	runsPerProject = 16
)

// Class is the range of an object's size.
type Class uint8

const (
	Small  Class = iota // 1 to 64 KiB, log-uniform
	Medium              // 128 KiB to 7.5 MiB, log-uniform
	Large               // a multipart object
)

// Set is Count objects. Their keys ascend with their indexes, and none is a prefix of another.
type Set struct {
	Count int
	Seed  uint64
}

// Validate returns an error unless s consists of whole runs.
func (s Set) Validate() error {
	if s.Count <= 0 || s.Count > MaxCount || s.Count%RunSize != 0 {
		return fmt.Errorf("seeded object count=%d must be a positive multiple of %d, up to %d", s.Count, RunSize, MaxCount)
	}
	return nil
}

// Hash returns a random number that is determined by the seed, purpose and number.
func (s Set) Hash(purpose string, number int) uint64 {
	var input [32]byte
	return xxh3.HashSeed(append(binary.LittleEndian.AppendUint64(input[:0], uint64(number)), purpose...), s.Seed)
}

// GetClass returns the class of the object at index.
func GetClass(index int) Class {
	switch {
	case index%(largeStride*DirectorySize) == firstMediumSlot:
		return Large
	case index%DirectorySize%mediumStride == firstMediumSlot:
		return Medium
	}
	return Small
}

// CountSmall returns the number of small objects.
func (s Set) CountSmall() int { return s.Count / DirectorySize * SmallPerDirectory }

// CountLarge returns the number of large objects.
func (s Set) CountLarge() int { return (s.Count/DirectorySize + largeStride - 1) / largeStride }

// FindSmall returns the index of the small object with the given number, from 0.
func FindSmall(number int) int {
	slot := number % SmallPerDirectory
	precedingMediumCount := (slot + mediumStride - 1 - firstMediumSlot) / (mediumStride - 1)
	return number/SmallPerDirectory*DirectorySize + slot + precedingMediumCount
}

// FindLarge returns the index of the large object with the given number, from 0.
func FindLarge(number int) int { return number*largeStride*DirectorySize + firstMediumSlot }

// ComputeSize returns the size of the object at index, in bytes.
func (s Set) ComputeSize(index int) int64 {
	fraction := float64(s.Hash("size", index)>>11) / (1 << 53)
	// Rounding to multiples of 8 bytes makes it unlikely that the last bit of math.Exp2, which differs between processors, matters.
	drawSize := func(minSize, octaveCount float64) int64 { return int64(minSize*math.Exp2(octaveCount*fraction))&^7 + 8 }
	switch GetClass(index) {
	case Small:
		return drawSize(1<<10, 6)
	case Medium:
		return drawSize(128<<10, 5.9)
	}
	return PartCount * PartSize
}

// workflow is the program that has written a run. The values are in the order of their keys.
type workflow int

const (
	cromwell workflow = iota
	nextflow
	hail
	zarr
)

func (s Set) findWorkflow(run int) workflow {
	tenth := run * 10 / (s.Count / RunSize)
	return [10]workflow{cromwell, cromwell, cromwell, nextflow, nextflow, nextflow, nextflow, hail, hail, zarr}[tenth]
}

// The entries of cromwellTasks and zarrArrays are sorted.
var (
	cromwellTasks = []string{"ApplyBQSR", "BaseRecalibrator", "CollectWgsMetrics", "GenotypeGVCFs", "HaplotypeCaller", "ImportGVCFs", "MarkDuplicates", "SamToFastqAndBwaMem"}
	zarrArrays    = []string{"call_AD", "call_DP", "call_GQ", "call_PL", "call_genotype", "call_genotype_mask"}
	cromwellFiles = []string{"script", "stdout", "stderr", "rc", "localization.sh", "delocalization.sh"}
	nextflowFiles = []string{".command.sh", ".command.run", ".command.out", ".command.err", ".command.log", ".command.begin", ".command.trace", ".exitcode", "versions.yml"}
	outputFiles   = []string{".haplotypecaller.g.vcf.gz", ".haplotypecaller.g.vcf.gz.tbi", ".recalibrated.cram.crai", ".duplicate_metrics.txt"}
	projectKinds  = []string{"rare-disease", "oncology-wgs", "population-cohort"}
	contentTypes  = []string{"application/octet-stream", "binary/octet-stream", "text/plain", "application/gzip", "application/x-sh", "text/tab-separated-values"}
)

// filesPerTask is the number of files that one task of a workflow writes.
const filesPerTask = 12

// appendDigits appends the lowest digitCount digits of value in base.
func appendDigits(b []byte, value, base uint64, digitCount int) []byte {
	b = append(b, make([]byte, digitCount)...)
	for offset := 1; offset <= digitCount; offset++ {
		b[len(b)-offset] = "0123456789abcdef"[value%base]
		value /= base
	}
	return b
}

func appendUUID(b []byte, high, low uint64) []byte {
	b = append(appendDigits(b, high>>32, 16, 8), '-')
	b = append(appendDigits(b, high>>16, 16, 4), "-4"...)
	b = append(appendDigits(b, high, 16, 3), '-')
	b = append(appendDigits(b, low>>48&0x3fff|0x8000, 16, 4), '-')
	return appendDigits(b, low, 16, 12)
}

// drawAscending returns a random value from the rank-th of count equal parts of [0, limit).
func drawAscending(random uint64, rank, count int, limit uint64) uint64 {
	width := limit / uint64(count)
	return uint64(rank)*width + random%width
}

func (s Set) appendProject(b []byte, run int) []byte {
	project := run / runsPerProject
	b = append(appendDigits(append(b, "FG-"...), uint64(project), 10, 4), '-')
	return append(append(b, projectKinds[s.Hash("project", project)%3]...), '/')
}

func (s Set) appendDate(b []byte, run int) []byte {
	const daysPerMonth = 28
	day := drawAscending(s.Hash("date", run), run%runsPerProject, runsPerProject, 12*daysPerMonth)
	b = append(appendDigits(append(b, "2026-"...), 1+day/daysPerMonth, 10, 2), '-')
	return appendDigits(b, 1+day%daysPerMonth, 10, 2)
}

func (s Set) appendSample(b []byte, index int) []byte {
	const samplesPerRun = 200
	sample := index/RunSize*samplesPerRun + int(s.Hash("task", index)%samplesPerRun)
	return appendDigits(append(b, "FGS"...), s.Hash("sample", sample)%5_000_000, 10, 7)
}

// appendFileName appends one of a task's fixedNames, or the name of one of its outputs.
func (s Set) appendFileName(b []byte, index int, fixedNames []string) []byte {
	file := int(s.Hash("file", index) % filesPerTask)
	if file < len(fixedNames) {
		return append(b, fixedNames[file]...)
	}
	return append(s.appendSample(b, index), outputFiles[file%len(outputFiles)]...)
}

func (s Set) appendDirectory(b []byte, directory int) []byte {
	const directoriesPerRun = RunSize / DirectorySize
	run, rank, random := directory/directoriesPerRun, directory%directoriesPerRun, s.Hash("directory", directory)
	switch s.findWorkflow(run) {
	case cromwell:
		high := drawAscending(random, directory, s.Count/DirectorySize, 1<<32)<<32 | random>>32
		return append(appendUUID(append(b, "cromwell-executions/WholeGenomeGermline/"...), high, s.Hash("uuid", directory)), '/')
	case nextflow:
		b = s.appendDate(append(s.appendProject(append(b, "nextflow/"...), run), "sarek-"...), run)
		b = append(appendDigits(append(b, '-'), s.Hash("run", run)>>32, 16, 8), "/work/"...)
		return append(appendDigits(b, drawAscending(random, rank, directoriesPerRun, 1<<8), 16, 2), '/')
	case hail:
		b = s.appendDate(s.appendProject(append(b, "projects/"...), run), run)
		return appendDigits(append(b, ".mt/entries/rows/parts/part-"...), uint64(rank), 10, 2)
	}
	b = s.appendDate(append(s.appendProject(append(b, "releases/"...), run), "callsets/"...), run)
	b = strconv.AppendUint(append(b, "/joint-callset.chr"...), 1+s.Hash("run", run)%22, 10)
	b = append(append(append(b, ".vcf.zarr/"...), zarrArrays[rank*len(zarrArrays)/directoriesPerRun]...), '/')
	return appendDigits(b, uint64(rank), 10, 2)
}

// FormatDirectory returns the prefix of exactly the keys whose index, divided by DirectorySize, is directory.
func (s Set) FormatDirectory(directory int) string { return string(s.appendDirectory(nil, directory)) }

// FormatKey returns the key of the object at index.
func (s Set) FormatKey(index int) string {
	var buffer [192]byte
	b, slot, random := s.appendDirectory(buffer[:0], index/DirectorySize), index%DirectorySize, s.Hash("key", index)
	switch s.findWorkflow(index / RunSize) {
	case cromwell:
		const shardsPerTask = 13
		b = append(append(append(b, "call-"...), cromwellTasks[slot/shardsPerTask]...), "/shard-"...)
		b = appendDigits(b, 10+drawAscending(random, slot%shardsPerTask, shardsPerTask, 40), 10, 2)
		b = s.appendFileName(append(b, '/'), index, cromwellFiles)
	case nextflow:
		b = appendDigits(appendDigits(b, drawAscending(random, slot, DirectorySize, 1<<56), 16, 14), s.Hash("hash", index), 16, 16)
		b = s.appendFileName(append(b, '/'), index, nextflowFiles)
	case hail:
		b = appendDigits(b, drawAscending(random, slot, DirectorySize, 3600), 10, 4)
		b = appendUUID(append(b, '-'), s.Hash("hash", index), random)
	case zarr:
		b = append(appendDigits(b, uint64(slot), 10, 2), '.')
		b = append(strconv.AppendUint(b, random%20, 10), ".0"...)
	}
	return string(b)
}

// GetContentType returns the Content-Type of the object at index.
func (s Set) GetContentType(index int) string {
	return contentTypes[s.Hash("file", index)%uint64(len(contentTypes))]
}

// ListUserMetadata returns names and values. Half of the objects have none.
func (s Set) ListUserMetadata(index int) [][2]string {
	if s.Hash("metadata", index)%2 == 0 {
		return nil
	}
	run := index / RunSize
	owner := appendDigits([]byte("analyst"), s.Hash("owner", run)%40, 10, 2)
	runID := appendUUID(make([]byte, 0, 36), s.Hash("run", run), s.Hash("run-id", run))
	return [][2]string{{"owner", string(owner)}, {"run-id", string(runID)}, {"sample-id", string(s.appendSample(nil, index))}}
}
