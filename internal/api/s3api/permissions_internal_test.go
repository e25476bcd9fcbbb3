package s3api

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestEveryOperationHasPolicyActions(t *testing.T) {
	for _, op := range buildRouter().operations {
		_, found := operationActions[op.name]
		assert.True(t, found, "add %s to operationActions", op.name)
	}
}
