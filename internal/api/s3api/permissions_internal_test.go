package s3api

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestEveryOperationHasActionsThatMatchItsMethod(t *testing.T) {
	for _, op := range buildRouter().operations {
		if op.refusal != nil {
			continue
		}
		assert.Contains(t, []string{serviceResource, bucketResource, objectResource}, op.resource, op.name)
		assert.NotEmpty(t, op.actions, op.name)
		for _, action := range op.actions {
			assert.NotEmpty(t, action, op.name)
			assert.Equal(t, op.isRead(), action.IsRead(), "%s needs %s", op.name, action)
		}
	}
}
