package metrics

import (
	"maps"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// emitter sends samples with the same labels to one scrape.
type emitter struct {
	output chan<- prometheus.Metric
	labels prometheus.Labels
}

func (e emitter) withLabel(name, value string) emitter {
	labels := prometheus.Labels{name: value}
	maps.Copy(labels, e.labels)
	return emitter{output: e.output, labels: labels}
}

func (e emitter) emitGauge(name string, value float64, help string) {
	e.output <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, e.labels), prometheus.GaugeValue, value)
}

func (e emitter) emitCounter(name string, value uint64, help string) {
	e.output <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, e.labels), prometheus.CounterValue, float64(value))
}

func (e emitter) emitSummary(name string, count uint64, total time.Duration, help string) {
	e.output <- prometheus.MustNewConstSummary(prometheus.NewDesc(name, help, nil, e.labels), count, total.Seconds(), nil)
}

func (e emitter) emitBoolean(name string, isTrue bool, help string) {
	value := 0.0
	if isTrue {
		value = 1
	}
	e.emitGauge(name, value, help)
}
