// Command mutate removes one safety rule from a copy of a source file, for `scripts/simulate.sh mutate`.
// Run it in the module's root directory.
//
//	mutate                   prints each mutation's name, the violations or the test that detect it, and its first seed
//	mutate NAME OUTPUT_FILE  writes the changed copy, and prints the path of the original
package main

import (
	"cmp"
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

func main() {
	log.SetFlags(0)
	if err := runCommand(os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

func runCommand(arguments []string) error {
	mutations := listAllMutations()
	if len(arguments) == 0 {
		for _, m := range mutations {
			fmt.Println(m.name, cmp.Or(m.test, m.violations), m.firstSeed, m.schedule)
		}
		return nil
	}
	if len(arguments) != 2 {
		return errors.New("usage: mutate [NAME OUTPUT_FILE]")
	}
	name := arguments[0]
	index := slices.IndexFunc(mutations, func(m mutation) bool { return m.name == name })
	if index < 0 {
		return fmt.Errorf("no mutation has name=%q", name)
	}
	path, source, err := mutations[index].mutateSource(".")
	if err != nil {
		return fmt.Errorf("mutation %s: %w", name, err)
	}
	fmt.Println(path)
	return os.WriteFile(arguments[1], []byte(source), 0o600)
}

// functionBody is the text between the braces of a function, and the rest of its file.
type functionBody struct {
	path                string
	before, text, after string
}

// mutateSource returns the changed content of the file at path.
func (m mutation) mutateSource(moduleDirectory string) (path, source string, err error) {
	body, err := findFunction(filepath.Join(moduleDirectory, "internal", m.directory), m.function)
	if err != nil {
		return "", "", err
	}
	// The unreachable original keeps the file's imports in use.
	text := "\n" + m.replacement + "\n" + body.text
	if m.original != "" {
		if count := strings.Count(body.text, m.original); count != 1 {
			return "", "", fmt.Errorf("function %s contains %q %d times, expected once", m.function, m.original, count)
		}
		text = strings.Replace(body.text, m.original, m.replacement, 1)
	}
	return body.path, body.before + text + body.after, nil
}

// findFunction returns the only function or method of a package that has the given name.
func findFunction(directory, name string) (functionBody, error) {
	paths, err := filepath.Glob(filepath.Join(directory, "*.go"))
	if err != nil {
		return functionBody{}, err
	}
	var matches []functionBody
	for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") }) {
		content, err := os.ReadFile(path)
		if err != nil {
			return functionBody{}, err
		}
		source := string(content)
		file, err := parser.ParseFile(token.NewFileSet(), path, source, parser.SkipObjectResolution)
		if err != nil {
			return functionBody{}, err
		}
		for _, declaration := range file.Decls {
			if function, ok := declaration.(*ast.FuncDecl); ok && function.Name.Name == name {
				start := function.Body.Lbrace - file.FileStart + 1
				end := function.Body.Rbrace - file.FileStart
				matches = append(matches, functionBody{path: path, before: source[:start], text: source[start:end], after: source[end:]})
			}
		}
	}
	if len(matches) != 1 {
		return functionBody{}, fmt.Errorf("directory=%s has %d functions named %s, expected 1", directory, len(matches), name)
	}
	return matches[0], nil
}
