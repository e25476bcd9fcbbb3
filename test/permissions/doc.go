// Package permissions checks real servers against a table of cases that follows Amazon's documented evaluation of
// policies. Its author did not read the engine. A case in which Skerry differs on purpose says so in its deviation.
package permissions
