package apierror_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

	"skerry/internal/api/apierror"
	"skerry/internal/format"
)

func TestFeatureOfAnUnfinalizedUpgradeIsAClientError(t *testing.T) {
	classified := apierror.ClassifyError(format.NewGate(format.OldestWritable).Require(format.Newest, "versioning"))
	assert.Equal(t, http.StatusBadRequest, classified.Status)
	assert.Contains(t, classified.Message, format.ErrNotFinalized.Error())
}
