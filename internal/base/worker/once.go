package worker

import "sync/atomic"

// Once is sync.OnceValue for a call that blocks. Later callers wait on a channel, because
// virtual time stands still while a goroutine waits for a mutex.
func Once(call func() error) func() error {
	var isStarted atomic.Bool
	var err error
	done := make(chan struct{})
	return func() error {
		if !isStarted.Swap(true) {
			err = call()
			call = nil // frees what it refers to
			close(done)
		}
		<-done
		return err
	}
}
