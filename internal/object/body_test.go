package object

import (
	"bytes"
	"crypto/md5"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/object/codec"
)

func BenchmarkHashing(b *testing.B) {
	data := make([]byte, 64<<20)
	stripe := make([]byte, 1<<20)
	runCase := func(name string, newReader func() io.Reader) {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				_, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, newReader(), stripe)
				require.NoError(b, err)
			}
		})
	}
	for _, algorithm := range []codec.ChecksumAlgorithm{codec.ChecksumCRC64NVME, codec.ChecksumSHA256} {
		runCase(algorithm.String()+"/sequential", func() io.Reader {
			return io.TeeReader(bytes.NewReader(data), io.MultiWriter(md5.New(), algorithm.NewHash()))
		})
		runCase(algorithm.String()+"/pipelined", func() io.Reader {
			return newHashingReader(bodyReader{Body: Body{Reader: bytes.NewReader(data), Size: -1, Algorithm: algorithm}}, nil, false)
		})
	}
}
