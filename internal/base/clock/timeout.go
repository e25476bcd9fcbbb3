package clock

import (
	"fmt"
	"time"
)

// CallWithTimeout returns the result of call, which cannot be canceled, or abandons it after timeout.
func CallWithTimeout[Result any](timeout time.Duration, call func() (Result, error)) (Result, error) {
	var result, zero Result
	finished := make(chan error, 1)
	go func() {
		var err error
		result, err = call()
		finished <- err
	}()
	select {
	case err := <-finished:
		return result, err
	case <-time.After(timeout):
		return zero, fmt.Errorf("no response within timeout=%v", timeout)
	}
}
