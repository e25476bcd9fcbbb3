package adminclient

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/config"
)

func TestUnknownCommandSuggestsAnUpgrade(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	_, err := Connect(t.Context(), server.URL, config.Credentials{})
	require.ErrorContains(t, err, "upgrade the servers first")
}
