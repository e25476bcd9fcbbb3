package virtualtime

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
)

// maxProcessCount bounds the memory of one package, which runs beside all others.
const maxProcessCount = 8

// forwardedFlags are the flags of package testing that mean the same for one test as for all.
var forwardedFlags = []string{"test.count", "test.fullpath", "test.paniconexit0", "test.short", "test.testlogfile", "test.timeout", "test.v"}

// Main runs each test of a package in its own process, because Test allows no parallel tests within one. Call it from the
// TestMain of a slow package whose tests do not depend on real time: the processes have a low priority, so that they starve no such test.
//
// On fewer than 4 processors, or with a flag such as -run or -cpuprofile, all tests run in this process.
func Main(m *testing.M) {
	flag.Parse()
	processCount := min(runtime.GOMAXPROCS(0)/2, maxProcessCount)
	flag.Visit(func(f *flag.Flag) {
		if strings.HasPrefix(f.Name, "test.") && !slices.Contains(forwardedFlags, f.Name) {
			processCount = 1
		}
	})
	if processCount <= 1 || flag.NArg() > 0 {
		os.Exit(m.Run())
	}
	if err := runTestsInProcesses(processCount); err != nil {
		fmt.Printf("%v\nFAIL\n", err)
		os.Exit(1)
	}
	fmt.Println("PASS")
}

func runTestsInProcesses(processCount int) error {
	names, err := newTestCommand("-test.list=^(Test|Example|Fuzz)").Output()
	if err != nil {
		return fmt.Errorf("list the tests: %w", err)
	}
	var (
		processes   sync.WaitGroup
		permits     = make(chan struct{}, processCount)
		mutex       sync.Mutex // protects failedNames and the standard output
		failedNames []string
	)
	for name := range strings.FieldsSeq(string(names)) {
		permits <- struct{}{}
		processes.Go(func() {
			defer func() { <-permits }()
			output, err := newTestCommand("-test.run=^" + name + "$").CombinedOutput()
			mutex.Lock()
			defer mutex.Unlock()
			fmt.Printf("%s", removeResultLine(output))
			if err != nil {
				failedNames = append(failedNames, fmt.Sprintf("%s (%v)", name, err))
			}
		})
	}
	processes.Wait()
	if len(failedNames) > 0 {
		return fmt.Errorf("failed test processes: %s", strings.Join(failedNames, ", "))
	}
	return nil
}

// newTestCommand runs this binary with its flags and one more.
// Without a log of the files that the tests have read, `go test` does not cache the result.
func newTestCommand(extraFlag string) *exec.Cmd {
	return exec.Command("nice", slices.Concat(os.Args, []string{"-test.testlogfile=", extraFlag})...)
}

// removeResultLine removes the final PASS or FAIL, which `go test` would take for the result of the package.
func removeResultLine(output []byte) []byte {
	start := bytes.LastIndexByte(bytes.TrimSuffix(output, []byte("\n")), '\n') + 1
	// With -json, a control character precedes the line.
	if line := string(bytes.Trim(output[start:], "\x16\n")); line == "PASS" || line == "FAIL" {
		return output[:start]
	}
	return output
}
