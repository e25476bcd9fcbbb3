package bench

import (
	"fmt"
	"strconv"

	"github.com/zeebo/xxh3"

	"skerry/internal/cli/bench/seeded"
)

// directorySize is the number of loaded keys under one prefix.
const directorySize = 100

// catalog names the loaded objects of an objectSet. No key is a prefix of another.
type catalog interface {
	formatKey(index int) string
	computeSize(index int) int64
	findDirectory(index int) int
	formatDirectory(directory int) string
	// listDirectory returns, in order, all loaded objects under the prefix of directory.
	listDirectory(directory int) []listedObject
}

// numberedCatalog has the count objects that PhaseLoad writes, named PREFIX/DDDDDD/NN.
type numberedCatalog struct {
	prefix string
	count  int
	sizes  SizeRange
}

func (c numberedCatalog) findDirectory(index int) int { return index / directorySize }

func (c numberedCatalog) formatDirectory(directory int) string {
	return fmt.Sprintf("%s%06d/", c.prefix, directory)
}

func (c numberedCatalog) formatKey(index int) string {
	return c.formatDirectory(index/directorySize) + strconv.Itoa(directorySize + index%directorySize)[1:]
}

func (c numberedCatalog) computeSize(index int) int64 {
	return c.sizes.selectSize(xxh3.HashStringSeed(c.prefix, uint64(index)))
}

func (c numberedCatalog) listDirectory(directory int) (objects []listedObject) {
	for index := directory * directorySize; index < min(c.count, (directory+1)*directorySize); index++ {
		objects = append(objects, listedObject{Key: c.formatKey(index), Size: c.computeSize(index)})
	}
	return objects
}

// seededCatalog selects objects of a seeded.Set.
type seededCatalog struct {
	set seeded.Set
	// findObject maps an index of the objectSet to one of set.
	findObject func(index int) int
}

func (c seededCatalog) formatKey(index int) string { return c.set.FormatKey(c.findObject(index)) }

func (c seededCatalog) computeSize(index int) int64 { return c.set.ComputeSize(c.findObject(index)) }

func (c seededCatalog) findDirectory(index int) int {
	return c.findObject(index) / seeded.DirectorySize
}

func (c seededCatalog) formatDirectory(directory int) string { return c.set.FormatDirectory(directory) }

func (c seededCatalog) listDirectory(directory int) (objects []listedObject) {
	for index := directory * seeded.DirectorySize; index < (directory+1)*seeded.DirectorySize; index++ {
		objects = append(objects, listedObject{Key: c.set.FormatKey(index), Size: c.set.ComputeSize(index)})
	}
	return objects
}

// selectSeededObjects replaces the loaded objects and files of r by those of Options.Seeded.
func (r *runner) selectSeededObjects(set seeded.Set) {
	objects := seededCatalog{set: set, findObject: seeded.FindSmall}
	objectCount := set.CountSmall()
	if r.workload.name == "get" { // It also reads the medium objects.
		objectCount = set.Count
		objects.findObject = func(index int) int {
			if seeded.GetClass(index) == seeded.Large {
				return index + 1
			}
			return index
		}
	}
	r.objects.replaceCatalog(objects, objectCount)
	fileCount := min(r.files.count, set.CountLarge())
	findFile := func(index int) int { return seeded.FindLarge(index * set.CountLarge() / fileCount) }
	r.files.replaceCatalog(seededCatalog{set: set, findObject: findFile}, fileCount)
}
