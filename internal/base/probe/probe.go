// Package probe counts messages and waits, and alternates tuning parameters by the wall clock. It is for one experiment.
package probe

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"runtime"
	"runtime/metrics"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// Series is a histogram with four buckets per power of two microseconds.
type Series struct {
	count, sum atomic.Int64
	buckets    [96]atomic.Int64
}

// Add records a duration.
func (s *Series) Add(d time.Duration) {
	s.count.Add(1)
	s.sum.Add(int64(d))
	s.buckets[min(95, int(4*math.Log2(max(1, float64(d)/1000))))].Add(1)
}

var (
	Call, Handle, Notify                                   [256]Series
	Queue, Write, Round, Pace, Commit, HTTPRead, HTTPWrite Series
	ForwardRead, ForwardWrite, Validation, Replication     Series

	MaxInterval, MaxDelay, Gap, Mode, PaceInterval, Spare, NoValidation, Processors, Share atomic.Int64
)

var parameters = map[string]struct {
	value   *atomic.Int64
	initial int64
}{
	"maxi": {&MaxInterval, 125}, "maxd": {&MaxDelay, 3000}, "gap": {&Gap, 0}, "mode": {&Mode, 0}, "pace": {&PaceInterval, -1},
	"spare": {&Spare, 1}, "noval": {&NoValidation, 0}, "procs": {&Processors, 0}, "share": {&Share, 0},
}

// Microseconds returns a parameter as a duration.
func Microseconds(p *atomic.Int64) time.Duration { return time.Duration(p.Load()) * time.Microsecond }

func applyVariant(variant string) {
	for name, parameter := range parameters {
		value := parameter.initial
		for _, field := range strings.Split(variant, ",") {
			if text, found := strings.CutPrefix(field, name+"="); found {
				value, _ = strconv.ParseInt(text, 10, 64)
			}
		}
		parameter.value.Store(value)
	}
}

func init() {
	applyVariant("")
	if directory := os.Getenv("PROBE_DIRECTORY"); directory != "" && len(os.Args) > 1 && os.Args[1] == "server" {
		go run(directory)
	}
}

type sample struct {
	Count, Sum int64
	Buckets    map[int]int64
}

func run(directory string) {
	named := map[string]*Series{"queue": &Queue, "write": &Write, "round": &Round, "pace": &Pace, "commit": &Commit,
		"fwdread": &ForwardRead, "fwdwrite": &ForwardWrite, "validation": &Validation, "replication": &Replication}
	for method := range 256 {
		named[fmt.Sprint("call", method)], named[fmt.Sprint("handle", method)], named[fmt.Sprint("notify", method)] = &Call[method], &Handle[method], &Notify[method]
	}
	output, _ := os.OpenFile(fmt.Sprintf("%s/probe-%d.jsonl", directory, os.Getpid()), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	variant, defaultProcessors := "", 0
	scheduling := []metrics.Sample{{Name: "/sched/latencies:seconds"}, {Name: "/gc/cycles/total:gc-cycles"}}
	var previous []uint64
	for {
		now := time.Now()
		second := now.Unix()/2*2 + 2
		time.Sleep(time.Unix(second, 0).Sub(now))
		ended := variant
		text, _ := os.ReadFile(directory + "/variants")
		variant = ""
		if variants := strings.Fields(string(text)); len(variants) > 0 {
			variant = variants[int(second/2)%len(variants)]
		}
		applyVariant(variant)
		if defaultProcessors == 0 {
			defaultProcessors = runtime.GOMAXPROCS(0)
		}
		if count := int(Processors.Load()); count != 0 {
			runtime.GOMAXPROCS(count)
		} else if strings.Contains(ended, "procs") {
			runtime.GOMAXPROCS(defaultProcessors)
		}
		samples := map[string]sample{}
		for name, series := range named {
			if series.count.Load() == 0 {
				continue
			}
			s := sample{series.count.Swap(0), series.sum.Swap(0), map[int]int64{}}
			for index := range series.buckets {
				if count := series.buckets[index].Swap(0); count > 0 {
					s.Buckets[index] = count
				}
			}
			samples[name] = s
		}
		metrics.Read(scheduling)
		h, s := scheduling[0].Value.Float64Histogram(), sample{Buckets: map[int]int64{}}
		for index := range previous {
			if count := int64(h.Counts[index] - previous[index]); count > 0 {
				microseconds := max(1, h.Buckets[index]*1e6)
				s.Count += count
				s.Sum += count * int64(microseconds*1000)
				s.Buckets[int(4*math.Log2(microseconds))] += count
			}
		}
		previous = append(previous[:0], h.Counts...)
		samples["sched"] = s
		if ended == "" {
			continue
		}
		readFile := func(path string) string { data, _ := os.ReadFile(path); return string(data) }
		cpu, _, _ := strings.Cut(readFile("/proc/stat"), "\n")
		var tcp string
		for _, line := range strings.Split(readFile("/proc/net/snmp"), "\n") {
			if strings.HasPrefix(line, "Tcp:") {
				tcp = line
			}
		}
		_ = json.NewEncoder(output).Encode(map[string]any{"t": second - 2, "variant": ended, "series": samples, "cpu": cpu, "tcp": tcp,
			"self": strings.Fields(readFile("/proc/self/stat"))[13:15], "gc": scheduling[1].Value.Uint64()})
	}
}
