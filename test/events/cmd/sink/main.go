// Command sink is a webhook for benchmarks on one host. It listens on the address in its argument.
// A GET returns the number of events since the previous one, and the delays from their commits to their arrival.
package main

import (
	"encoding/json"
	"fmt"
	"log"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"
)

type sink struct {
	mutex        sync.Mutex
	delays       []time.Duration
	requestCount int
}

func (s *sink) receiveEvents(w http.ResponseWriter, r *http.Request) {
	var message struct {
		Records []struct{ EventTime time.Time }
	}
	if err := json.NewDecoder(r.Body).Decode(&message); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.requestCount++
	for _, record := range message.Records {
		s.delays = append(s.delays, time.Since(record.EventTime).Round(time.Millisecond))
	}
}

func (s *sink) reportDelays(w http.ResponseWriter, _ *http.Request) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if count := len(s.delays); count > 0 {
		slices.Sort(s.delays)
		fmt.Fprintf(w, "  %d events in %d requests, delay p50 %v, p99 %v, maximum %v\n", count, s.requestCount, s.delays[count/2], s.delays[count*99/100], s.delays[count-1])
	}
	s.delays, s.requestCount = nil, 0
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: sink ADDRESS")
	}
	var s sink
	http.HandleFunc("POST /", s.receiveEvents)
	http.HandleFunc("GET /", s.reportDelays)
	log.Fatal(http.ListenAndServe(os.Args[1], nil))
}
