package main

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEmptyOrAmbiguousInputIsRefused(t *testing.T) {
	directory := t.TempDir()
	// Arguments are separated by "|", so that one can be empty.
	for _, test := range []struct{ environment, arguments, expected string }{
		{arguments: "key|create|--bucket|", expected: "--bucket: the value is empty"},
		{arguments: "key|create|--bucket=", expected: "--bucket: the value is empty"},
		{arguments: "key|create|--bucket|raw,", expected: "--bucket: the value is empty"},
		{arguments: "key|create|--bucket|raw|--bucket| ", expected: "--bucket: the value is empty"},
		{arguments: "heal|sweep|", expected: "the value is empty"},
		{arguments: "heal|sweep|s3://", expected: "names no bucket"},
		{arguments: "heal|sweep|--set|", expected: "--set: the value is empty"},
		{arguments: "heal|throttle|--min|NaN", expected: "--min: expected a non-negative number"},
		{arguments: "can-stop|server0|", expected: "the value is empty"},
		{arguments: "disk|replace|server0|", expected: "<path>: the value is empty"},
		{arguments: "server|--name|", expected: "--name: the value is empty"},
		{arguments: "status|--wait-healthy=-1m", expected: "expected a non-negative duration"},
		{arguments: "init|--dir|", expected: "--dir: the value is empty"},
		{arguments: "init|--servers|010", expected: "--servers: expected a non-negative integer without leading zeros"},
		{arguments: "init|--base-port|0", expected: "--base-port 0 is invalid"},
		{arguments: "bench|put|--size|1,5KiB", expected: "--size: expected a size"},
		{environment: "SKERRY_CONFIG=", arguments: "status", expected: "SKERRY_CONFIG: the value is empty"},
		{environment: "SKERRY_ACCESS_KEY= SKERRY_SECRET_KEY=", arguments: "init", expected: "SKERRY_ACCESS_KEY: the value is empty"},
	} {
		command := newCommand(t, directory, strings.Split(test.arguments, "|")...)
		command.Env = append(command.Env, strings.Fields(test.environment)...)
		output, err := command.CombinedOutput()
		assert.Error(t, err, "arguments=%q", test.arguments)
		assert.Contains(t, string(output), test.expected)
	}
	created, err := os.ReadDir(directory)
	require.NoError(t, err)
	assert.Empty(t, created)
}
