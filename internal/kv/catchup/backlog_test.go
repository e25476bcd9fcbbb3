package catchup

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestPeerThatAnswersLateDoesNotLowerTheEstimate(t *testing.T) {
	follower := &Follower{localDisk: localDisk{peers: 0b11}, copier: &Copier{}, lastSources: sources{voting: 0b11}}
	follower.copier.repairedCount.Store(500)
	follower.logSamples[0] = logSample{position: 50, endPosition: 100}
	follower.logSamples[1] = logSample{position: 1, endPosition: 100, startCopiedCount: 500}
	assert.EqualValues(t, 500, follower.estimateMissedWrites(0))
}
