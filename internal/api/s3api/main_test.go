package s3api_test

import (
	"testing"

	"skerry/internal/testutil/virtualtime"
)

func TestMain(m *testing.M) { virtualtime.Main(m) }
