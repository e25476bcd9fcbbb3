package faults

import (
	"testing"
	"time"

	"skerry/test/history"
)

// A paused server finds complete requests in its socket buffers when it resumes. Their
// clients have disconnected and written newer data, which the requests must not replace.
func TestResumedServerAppliesNoWriteOfDepartedClients(t *testing.T) {
	const key = "manifest"
	for name, test := range map[string]struct{ sendsToHolder, pausesHolder bool }{
		"gateway":            {false, false},
		"holder":             {false, true},
		"gateway and holder": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := startOneSet(t)
			holder := f.findHolder(key)
			others := f.listServersExcept(holder)
			gateway, paused := others[0], others[0]
			if test.sendsToHolder {
				gateway = holder
			}
			if test.pausesHolder {
				paused = holder
			}
			// The shorter pause ends while the gateway's cached authorization is still valid.
			for _, extraPause := range []time.Duration{0, history.MaxWriteDelay} {
				createdKey, deletedKey := f.findKeyOfHolder("created/"+extraPause.String(), holder), f.findKeyOfHolder("deleted/"+extraPause.String(), holder)
				f.putObject(gateway, key, inlineSize)
				f.pauseAndWait(paused)
				f.abandonWrites(gateway, key, createdKey, deletedKey)
				expected := []*history.Operation{
					f.putObject(others[1], key, inlineSize), f.putObject(others[1], createdKey, inlineSize), f.recorder.Delete(others[1], deletedKey, 0),
				}
				f.requireOutcome(history.Succeeded, expected...)
				time.Sleep(extraPause)
				f.Resume(paused)
				for deadline := time.Now().Add(time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
					f.requireRevisionEverywhere(expected...)
				}
				f.waitUntilHealthy()
				f.requireRevisionEverywhere(expected...)
			}
		})
	}
}

// abandonWrites sends PUTs and DELETEs whose clients disconnect before a failover can complete them.
func (f *fixture) abandonWrites(server int, keys ...string) {
	interruption := history.Interruption{ResponseTimeout: 50 * time.Millisecond}
	sendConcurrently(16*len(keys), func(index int) *history.Operation {
		key := keys[index/16]
		if index%4 == 0 {
			return f.recorder.Delete(server, key, interruption.ResponseTimeout)
		}
		return f.recorder.Put(server, history.Write{Key: key, Size: inlineSize, Interruption: interruption})
	})
}
