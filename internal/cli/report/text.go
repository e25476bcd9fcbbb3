// Package report formats the results of admin requests for a terminal.
package report

import (
	"fmt"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"skerry/internal/api/admin"
)

// document builds paragraphs and tables. Consecutive rows form one table.
type document struct {
	text strings.Builder
}

func (d *document) addLine(format string, arguments ...any) {
	d.addRow(fmt.Sprintf(format, arguments...))
}

func (d *document) addRow(cells ...string) {
	for index, cell := range cells {
		if index > 0 {
			d.text.WriteByte('\t')
		}
		d.text.WriteString(escapeControls(cell))
	}
	d.text.WriteByte('\n')
}

// startSection adds a row, after an empty line unless the document is empty.
func (d *document) startSection(cells ...string) {
	if d.text.Len() > 0 {
		d.addRow()
	}
	d.addRow(cells...)
}

func (d *document) addFailures(failures []admin.ServerFailure) {
	if len(failures) > 0 {
		d.startSection("NO RESULT FROM", "CAUSE")
	}
	for _, failure := range failures {
		d.addRow(failure.Server, failure.Cause)
	}
}

func (d *document) String() string {
	var output strings.Builder
	aligner := tabwriter.NewWriter(&output, 0, 0, 2, ' ', 0)
	// A strings.Builder never fails.
	_, _ = aligner.Write([]byte(d.text.String()))
	_ = aligner.Flush()
	return output.String()
}

// escapeControls keeps names chosen by clients from injecting terminal commands or rows.
func escapeControls(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		if unicode.IsGraphic(character) {
			escaped.WriteRune(character)
		} else {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		}
	}
	return escaped.String()
}

func formatCount[Count int | uint64 | float64](count Count) string {
	return humanize.Comma(int64(count))
}

func formatBytes[Size int | int64 | uint64 | float64](size Size) string {
	return humanize.IBytes(uint64(size))
}

func formatQuantity[Count int | uint64](count Count, noun string) string {
	return formatCount(count) + " " + english.PluralWord(int(min(count, 2)), noun, "")
}

func formatPercent(fraction float64) string { return fmt.Sprintf("%.0f%%", 100*fraction) }

// formatDuration returns "-" for 0, which means unknown.
func formatDuration(duration time.Duration) string {
	const day = 24 * time.Hour
	switch {
	case duration == 0:
		return "-"
	case duration < time.Second:
		return fmt.Sprintf("%.1fms", 1000*duration.Seconds())
	case duration < 2*day:
		return duration.Round(time.Second).String()
	default:
		return fmt.Sprintf("%dd%dh", duration/day, duration%day/time.Hour)
	}
}

// formatSeconds formats a duration for which fractions of a second are noise.
func formatSeconds(duration time.Duration) string {
	return formatDuration((duration + time.Second - 1).Truncate(time.Second))
}

// formatIndexes abbreviates ascending indexes, as in "0-2,5".
func formatIndexes(indexes []int) string {
	var ranges []string
	for start := 0; start < len(indexes); {
		end := start + 1
		for end < len(indexes) && indexes[end] == indexes[end-1]+1 {
			end++
		}
		text := strconv.Itoa(indexes[start])
		if end-start > 1 {
			text += "-" + strconv.Itoa(indexes[end-1])
		}
		ranges, start = append(ranges, text), end
	}
	return strings.Join(ranges, ",")
}
