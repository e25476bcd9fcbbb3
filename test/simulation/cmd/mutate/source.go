package main

import (
	"cmp"
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// selectorFileName is the file that is added to each mutated package.
const selectorFileName = "activemutation.go"

const selectorSource = `package %s

import "os"

var activeMutation = os.Getenv("SKERRY_MUTATION")
`

// mutateSources returns the changed and the added files by their paths in the module.
// Each mutation adds a mutated copy of its function, and a branch to that copy at the start of the original.
func mutateSources(selected []mutation) (map[string]string, error) {
	type insertion struct {
		function            function
		branch, declaration string
	}
	var insertions []insertion
	var failures []error
	for _, m := range selected {
		f, err := findFunction(m.getPackageDirectory(), m.function)
		var body string
		if err == nil {
			body, err = m.mutateBody(f)
		}
		if err != nil {
			failures = append(failures, fmt.Errorf("mutation %s: %w", m.name, err))
			continue
		}
		branch, declaration := f.formatCopy(m.name, body)
		insertions = append(insertions, insertion{function: f, branch: branch, declaration: declaration})
	}
	// In descending order, an insertion does not move the offsets of the remaining ones.
	slices.SortStableFunc(insertions, func(a, b insertion) int { return b.function.getBodyOffset() - a.function.getBodyOffset() })
	sources := map[string]string{}
	for _, i := range insertions {
		f := i.function
		source, offset := cmp.Or(sources[f.path], f.source), f.getBodyOffset()
		sources[f.path] = source[:offset] + i.branch + source[offset:] + i.declaration
		sources[filepath.Join(filepath.Dir(f.path), selectorFileName)] = fmt.Sprintf(selectorSource, f.file.Name.Name)
	}
	return sources, errors.Join(failures...)
}

func (m mutation) getPackageDirectory() string { return filepath.Join("internal", m.directory) }

func (m mutation) mutateBody(f function) (string, error) {
	body := f.getText(f.Body.Lbrace+1, f.Body.Rbrace)
	if m.original == "" {
		// The original body follows, so the replacement need not return.
		return m.replacement + "\n" + body, nil
	}
	if count := strings.Count(body, m.original); count != 1 {
		return "", fmt.Errorf("function %s contains %q %d times, expected once", m.function, m.original, count)
	}
	return strings.Replace(body, m.original, m.replacement, 1), nil
}

// function is a declaration together with its file.
type function struct {
	*ast.FuncDecl
	file         *ast.File
	path, source string
}

func (f function) getText(start, end token.Pos) string {
	return f.source[start-f.file.FileStart : end-f.file.FileStart]
}

func (f function) getBodyOffset() int { return int(f.Body.Lbrace-f.file.FileStart) + 1 }

// formatCopy returns the declaration of a copy of f with the given body, and a statement that calls it if the mutation is active.
// In a block inside f, the body's `:=` would shadow parameters and named results, and its labels would be duplicates.
func (f function) formatCopy(mutationName, body string) (branch, declaration string) {
	name := "mutate_" + strings.ReplaceAll(mutationName, "-", "_")
	signature, call := name, name
	if receiver, argument := f.formatParameters(f.Recv); receiver != "" {
		signature, call = "("+receiver+") "+name, argument+"."+name
	}
	if typeParameters, typeArguments := f.formatParameters(f.Type.TypeParams); typeParameters != "" {
		signature, call = signature+"["+typeParameters+"]", call+"["+typeArguments+"]"
	}
	parameters, arguments := f.formatParameters(f.Type.Params)
	signature += "(" + parameters + ")" + f.getText(f.Type.Params.End(), f.Body.Lbrace)
	call += "(" + arguments + ")"
	statements := "return " + call
	if f.Type.Results == nil {
		statements = call + "; return"
	}
	// The line directive makes compiler errors and stack traces name the mutation.
	return fmt.Sprintf("if activeMutation == %q { %s };", mutationName, statements),
		fmt.Sprintf("\n//line mutation-%s:1\nfunc %s{%s}\n", mutationName, signature, body)
}

// formatParameters returns the declarations of the named parameters in fields, and the arguments that pass them on.
func (f function) formatParameters(fields *ast.FieldList) (parameters, arguments string) {
	var parameterList, argumentList []string
	for _, field := range cmp.Or(fields, &ast.FieldList{}).List {
		for _, name := range field.Names {
			if name.Name == "_" {
				continue
			}
			argument := name.Name
			if _, isVariadic := field.Type.(*ast.Ellipsis); isVariadic {
				argument += "..."
			}
			parameterList = append(parameterList, name.Name+" "+f.getText(field.Type.Pos(), field.Type.End()))
			argumentList = append(argumentList, argument)
		}
	}
	return strings.Join(parameterList, ", "), strings.Join(argumentList, ", ")
}

// findFunction returns the only function or method of a package that has the given name.
// It searches the test files for the name of a test, and the other files otherwise.
func findFunction(directory, name string) (function, error) {
	paths, err := filepath.Glob(filepath.Join(directory, "*.go"))
	if err != nil {
		return function{}, err
	}
	var matches []function
	for _, path := range paths {
		if strings.HasSuffix(path, "_test.go") != strings.HasPrefix(name, "Test") {
			continue
		}
		content, err := os.ReadFile(path)
		if err != nil {
			return function{}, err
		}
		source := string(content)
		if !strings.Contains(source, name) {
			continue
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, source, parser.SkipObjectResolution)
		if err != nil {
			return function{}, err
		}
		for _, declaration := range file.Decls {
			if declaration, ok := declaration.(*ast.FuncDecl); ok && declaration.Name.Name == name {
				matches = append(matches, function{FuncDecl: declaration, file: file, path: path, source: source})
			}
		}
	}
	if len(matches) != 1 {
		return function{}, fmt.Errorf("directory=%s has %d functions named %s, expected 1", directory, len(matches), name)
	}
	return matches[0], nil
}
