// Command mutate prepares the mutations of safety rules for `scripts/simulate.sh mutate`. Run it in the module's root directory.
//
//	mutate list [SELECTOR...]               prints each mutation's name, the violations or the test that detect it, its first seed and its schedule
//	mutate write DIRECTORY [SELECTOR...]    writes the files of a build overlay, in which $SKERRY_MUTATION selects a mutation at run time
//
// A selector is the name of a mutation or of a group: tests, seeds, moves, versions or packs. The default is all mutations.
package main

import (
	"cmp"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
)

func main() {
	log.SetFlags(0)
	if err := runCommand(os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

func runCommand(arguments []string) error {
	switch {
	case len(arguments) >= 1 && arguments[0] == "list":
		return printMutations(arguments[1:])
	case len(arguments) >= 2 && arguments[0] == "write":
		return writeOverlay(arguments[1], arguments[2:])
	}
	return errors.New("usage: mutate list [SELECTOR...] | mutate write DIRECTORY [SELECTOR...]")
}

func printMutations(selectors []string) error {
	selected, err := selectMutations(selectors)
	for _, m := range selected {
		fmt.Println(m.name, cmp.Or(m.test, m.violations), m.firstSeed, m.schedule)
	}
	return err
}

func writeOverlay(outputDirectory string, selectors []string) error {
	selected, err := selectMutations(selectors)
	if err != nil {
		return err
	}
	sources, err := mutateSources(selected)
	if err != nil {
		return err
	}
	for path, source := range sources {
		outputPath := filepath.Join(outputDirectory, path)
		if err := os.MkdirAll(filepath.Dir(outputPath), 0o700); err != nil {
			return err
		}
		if err := os.WriteFile(outputPath, []byte(source), 0o600); err != nil {
			return err
		}
	}
	return nil
}

func selectMutations(selectors []string) ([]mutation, error) {
	all := listAllMutations()
	if len(selectors) == 0 {
		return all, nil
	}
	for _, selector := range selectors {
		if !slices.ContainsFunc(all, func(m mutation) bool { return m.matchesSelector(selector) }) {
			return nil, fmt.Errorf("no mutation matches selector=%q", selector)
		}
	}
	return slices.DeleteFunc(all, func(m mutation) bool { return !slices.ContainsFunc(selectors, m.matchesSelector) }), nil
}

func (m mutation) matchesSelector(selector string) bool {
	switch selector {
	case "tests":
		return m.test != ""
	case "seeds":
		return m.test == ""
	case "moves":
		return m.firstSeed >= firstMoveSeed && m.firstSeed < firstVersionSeed
	case "versions":
		return m.firstSeed >= firstVersionSeed && m.firstSeed < firstPackSeed
	case "packs":
		return m.firstSeed >= firstPackSeed
	}
	return m.name == selector
}
