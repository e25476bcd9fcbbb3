package events

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// history is everything that was observed from outside the cluster.
type history struct {
	writes     []write
	deliveries []delivery
	versions   map[string][]storedVersion // by path, at the end
	// powerLosses has the times at which several servers crashed at once.
	powerLosses []time.Time
}

// keyHistory is the part of a history for one path.
type keyHistory struct {
	history
	path       string
	stored     []storedVersion
	violations []string
}

func (k *keyHistory) report(format string, arguments ...any) {
	k.violations = append(k.violations, k.path+": "+fmt.Sprintf(format, arguments...))
}

// findViolations compares h with the guarantees of docs/events.md.
func (h history) findViolations() (violations []string) {
	keys := map[string]*keyHistory{}
	getKey := func(path string) *keyHistory {
		if keys[path] == nil {
			keys[path] = &keyHistory{history: history{powerLosses: h.powerLosses}, path: path, stored: h.versions[path]}
		}
		return keys[path]
	}
	for _, w := range h.writes {
		getKey(w.path).writes = append(getKey(w.path).writes, w)
	}
	for _, d := range h.deliveries {
		getKey(d.getPath()).deliveries = append(getKey(d.getPath()).deliveries, d)
	}
	for _, path := range slices.Sorted(maps.Keys(keys)) {
		k := keys[path]
		k.checkAcknowledgedWrites()
		k.checkDeliveries()
		k.checkStoredVersions()
		violations = append(violations, k.violations...)
	}
	return violations
}

func (w *write) matches(d *delivery) bool { return w.eventName == d.Name && w.etag == d.S3.Object.ETag }

// checkAcknowledgedWrites finds the events that are missing, or ordered before that of a write which had ended before their own began.
func (k *keyHistory) checkAcknowledgedWrites() {
	byRequestID := map[string]*delivery{}
	for index := range k.deliveries {
		byRequestID[k.deliveries[index].Response.RequestID] = &k.deliveries[index]
	}
	var ordered []write
	for _, w := range k.writes {
		d := byRequestID[w.requestID]
		switch {
		case w.outcome != acknowledged:
		case d == nil || !w.matches(d) || d.S3.Object.VersionID != w.versionID:
			k.report("missing: acknowledged write %+v has the event %+v", w, d)
		case k.countAttempts(&w) == 1:
			ordered = append(ordered, w)
		}
	}
	for _, later := range ordered {
		sequencer := byRequestID[later.requestID].S3.Object.Sequencer
		for _, earlier := range ordered {
			if previous := byRequestID[earlier.requestID].S3.Object.Sequencer; earlier.end.Before(later.start) && previous >= sequencer && !k.mayHaveLowerBound(&later, sequencer) {
				k.report("reordered: %+v has sequencer=%s, and the later %+v has %s", earlier, previous, later, sequencer)
				break
			}
		}
	}
}

// countAttempts is above 1 for a repeated completion, which may have applied before its acknowledged attempt began.
func (k *keyHistory) countAttempts(w *write) (count int) {
	if w.eventName != completionEvent {
		return 1
	}
	for _, other := range k.writes {
		if other.etag == w.etag {
			count++
		}
	}
	return count
}

// mayHaveLowerBound reports whether sequencer has no commit number, and another write can have replaced w before its acknowledgment.
func (k *keyHistory) mayHaveLowerBound(w *write, sequencer string) bool {
	return strings.Trim(sequencer[16:32], "0") == "" && slices.ContainsFunc(k.writes, func(other write) bool {
		return other.requestID != w.requestID && other.outcome != refused && other.start.Before(w.end) && (other.outcome == unknown || other.end.After(w.start))
	})
}

// checkDeliveries finds the events of writes that did not apply.
func (k *keyHistory) checkDeliveries() {
	// Nothing removes a version, and nothing replaces the object of a new key.
	keepsEveryWrite := strings.HasPrefix(k.path, "/"+versionedBucket) || strings.Contains(k.path, "/new/")
	for _, d := range k.deliveries {
		hasWrite := slices.ContainsFunc(k.writes, func(w write) bool {
			mayBeRequest := d.Response.RequestID == "" || w.requestID == "" || w.requestID == d.Response.RequestID
			return w.outcome != refused && w.matches(&d) && mayBeRequest && !d.receivedAt.Before(w.start)
		})
		if !hasWrite || keepsEveryWrite && !slices.ContainsFunc(k.stored, func(v storedVersion) bool { return v.matches(&d) }) {
			k.report("invented: event %+v, hasWrite=%v", d, hasWrite)
		}
	}
}

func (v *storedVersion) matches(d *delivery) bool {
	return v.ETag == d.S3.Object.ETag && strings.TrimPrefix(v.VersionID, "null") == d.S3.Object.VersionID
}

// checkStoredVersions requires an event for everything that exists, and the highest sequencer for the key's state.
func (k *keyHistory) checkStoredVersions() {
	var latest storedVersion
	for _, v := range k.stored {
		if v.IsLatest {
			latest = v
		}
		if !slices.ContainsFunc(k.deliveries, func(d delivery) bool { return v.matches(&d) }) && !k.mayBeUnreported(v.ETag) {
			k.report("missing: version %+v has no event", v)
		}
	}
	if len(k.deliveries) == 0 || k.mayBeUnreported(latest.ETag) {
		return
	}
	highest := slices.MaxFunc(k.deliveries, func(a, b delivery) int { return strings.Compare(a.S3.Object.Sequencer, b.S3.Object.Sequencer) })
	for _, d := range k.deliveries {
		if d.S3.Object.Sequencer == highest.S3.Object.Sequencer && !latest.matches(&d) {
			k.report("reordered: the key has %+v, but event %+v has the highest sequencer", latest, d)
		}
	}
}

// mayBeUnreported reports whether a power loss has interrupted a small write with etag, the documented exception.
func (k *keyHistory) mayBeUnreported(etag string) bool {
	return slices.ContainsFunc(k.writes, func(w write) bool {
		isInterrupted := func(loss time.Time) bool {
			return loss.After(w.start.Add(-time.Second)) && loss.Before(w.end.Add(time.Second))
		}
		return w.etag == etag && w.outcome == unknown && !w.hasDurableIntent && slices.ContainsFunc(k.powerLosses, isInterrupted)
	})
}

func (h history) assertGuarantees(t *testing.T) {
	counts, recoveredCount, seen := map[outcome]int{}, 0, map[string]bool{}
	for _, w := range h.writes {
		counts[w.outcome]++
	}
	for _, d := range h.deliveries {
		seen[d.getPath()+d.S3.Object.Sequencer+d.S3.Object.ETag+d.Response.RequestID] = true
		if d.Response.RequestID == "" {
			recoveredCount++
		}
	}
	t.Logf("writes: %d acknowledged, %d unknown, %d refused; events: %d, of which %d are repeated and %d come from intents",
		counts[acknowledged], counts[unknown], counts[refused], len(h.deliveries), len(h.deliveries)-len(seen), recoveredCount)
	assert.Greater(t, counts[acknowledged], len(h.writes)/3, "acknowledged writes")
	violations := h.findViolations()
	assert.Empty(t, strings.Join(violations[:min(len(violations), 5)], "\n"), "violationCount=%d", len(violations))
}

func TestCheckerFindsEachKindOfViolation(t *testing.T) {
	const path = "/" + plainBucket + "/shared/0"
	newHistory := func() (h history) {
		for index, etag := range []string{"first", "second"} {
			start := time.Unix(int64(2*index), 0)
			h.writes = append(h.writes, write{eventName: putEvent, path: path, etag: etag, outcome: acknowledged, requestID: etag, start: start, end: start.Add(time.Second)})
			d := delivery{Name: putEvent, receivedAt: start}
			d.Response.RequestID, d.S3.Bucket.Name, d.S3.Object.Key, d.S3.Object.ETag = etag, plainBucket, "shared/0", etag
			d.S3.Object.Sequencer = fmt.Sprintf("%032d%016d", index+1, 0)
			h.deliveries = append(h.deliveries, d)
		}
		h.versions = map[string][]storedVersion{path: {{ETag: "second", VersionID: "null", IsLatest: true}}}
		return h
	}
	assert.Empty(t, newHistory().findViolations())
	for expected, damage := range map[string]func(*history){
		"missing: acknowledged": func(h *history) { h.deliveries = h.deliveries[1:] },
		"missing: version":      func(h *history) { h.deliveries, h.writes[1].outcome = h.deliveries[:1], unknown },
		"invented":              func(h *history) { h.writes[0].outcome = refused },
		"and the later":         func(h *history) { h.deliveries[0].S3.Object.Sequencer = strings.Repeat("1", 48) },
		"highest sequencer":     func(h *history) { h.versions[path][0].ETag = "first" },
	} {
		h := newHistory()
		damage(&h)
		assert.Contains(t, strings.Join(h.findViolations(), "\n"), expected)
	}
}
