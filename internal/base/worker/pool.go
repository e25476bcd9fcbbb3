// Package worker runs work on other goroutines: blocking calls, bounded fan-outs and background loops.
package worker

import (
	"sync"
)

// maxIdleWorkers bounds the goroutines kept between bursts.
const maxIdleWorkers = 256

// Pool reuses goroutines, so that a task does not pay for growing a new stack.
// It never queues: a hung disk must not delay the tasks of other disks. Callers
// bound the number of tasks. The zero value is ready to use.
type Pool struct {
	mutex   sync.Mutex
	idle    []chan func() // most recently used last
	closed  bool
	running sync.WaitGroup
}

// Go runs task on another goroutine.
func (p *Pool) Go(task func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch last := len(p.idle) - 1; {
	case p.closed:
		go task()
	case last >= 0:
		p.idle[last] <- task
		p.idle = p.idle[:last]
	default:
		p.running.Go(func() { p.runTasks(task) })
	}
}

func (p *Pool) runTasks(task func()) {
	tasks := make(chan func(), 1)
	for ; task != nil; task = <-tasks {
		task()
		if !p.addIdleWorker(tasks) {
			return
		}
	}
}

func (p *Pool) addIdleWorker(tasks chan func()) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.closed || len(p.idle) >= maxIdleWorkers {
		return false
	}
	p.idle = append(p.idle, tasks)
	return true
}

// Close waits for the tasks that were started before it.
func (p *Pool) Close() {
	p.mutex.Lock()
	for _, tasks := range p.idle {
		close(tasks)
	}
	p.idle, p.closed = nil, true
	p.mutex.Unlock()
	p.running.Wait()
}
