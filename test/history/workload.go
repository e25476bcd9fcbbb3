package history

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"skerry/internal/base/clock"
)

const (
	keysPerPrefix = 4
	// maxInlineSize separates objects that are stored with their record from those in extents.
	maxInlineSize = 128 << 10
	maxExtentSize = 2 << 20
	// maxClockSkew leaves a delayed request one minute of the 15 for which its signature is valid.
	maxClockSkew = 14 * time.Minute
)

// Workload configures RunWorkload.
type Workload struct {
	Seed uint64
	// ClientCount is the number of concurrent clients. The default is 16.
	ClientCount int
	// SkewedClientCount of the clients have clocks that are between 1 s and maxClockSkew off, either way.
	SkewedClientCount int
	// KeyCount is the number of keys that the clients share, with Zipf popularity.
	// The default is 256. Each client also creates keys that are never overwritten.
	KeyCount int
	// Rate limits the mean requests per second of all clients together; 0 is unlimited.
	Rate float64
	// UsesVersions makes a third of the requests for shared keys name or list versions. Recorder.SetVersioning must have been called before Check.
	UsesVersions bool
}

// RunWorkload sends a random mix of all kinds of requests until ctx ends and
// the requests in flight have completed. One write in eight is interrupted, and
// one upload in four keeps its connection open beyond the timeout.
func (r *Recorder) RunWorkload(ctx context.Context, workload Workload) {
	clientCount, keyCount := cmp.Or(workload.ClientCount, 16), cmp.Or(workload.KeyCount, 256)
	var meanInterval float64
	if workload.Rate > 0 {
		meanInterval = float64(time.Second) * float64(clientCount) / workload.Rate
	}
	var clients sync.WaitGroup
	for index := range clientCount {
		random := rand.New(rand.NewPCG(workload.Seed, uint64(index)))
		c := &client{
			recorder: r, random: random, popularity: rand.NewZipf(random, 1.2, 2, uint64(keyCount-1)),
			name: fmt.Sprintf("%d-%d", workload.Seed, index), server: index % len(r.options.Endpoints), etags: map[string]string{},
			usesVersions: workload.UsesVersions,
		}
		if index < workload.SkewedClientCount {
			c.recorder = r.WithClient(ClientOptions{ClockSkew: c.chooseClockSkew()})
		}
		clients.Go(func() { c.sendRequests(ctx, meanInterval) })
	}
	clients.Wait()
}

type client struct {
	recorder     *Recorder
	random       *rand.Rand
	popularity   *rand.Zipf
	name         string
	server       int
	etags        map[string]string // the latest ETag that this client saw for each shared key
	createdCount int
	usesVersions bool
}

// sendRequests changes servers rarely, so that one paused server does not block all clients at once.
func (c *client) sendRequests(ctx context.Context, meanInterval float64) {
	for {
		nextTime := time.Now().Add(time.Duration(c.random.ExpFloat64() * meanInterval))
		err := c.sendRandomRequest()
		if err != nil || c.random.IntN(50) == 0 {
			c.server = c.random.IntN(len(c.recorder.options.Endpoints))
		}
		delay := time.Until(nextTime)
		if err != nil {
			delay = max(delay, retryDelay)
		}
		if !clock.Sleep(ctx, delay) {
			return
		}
	}
}

func formatSharedPrefix(keyIndex int) string {
	return fmt.Sprintf("shared/%04d/", keyIndex/keysPerPrefix)
}

// FormatSharedKey returns a key of the workload. Index 0 is the most popular.
func FormatSharedKey(keyIndex int) string {
	return fmt.Sprintf("%s%d", formatSharedPrefix(keyIndex), keyIndex%keysPerPrefix)
}

func (c *client) sendRandomRequest() error {
	keyIndex := int(c.popularity.Uint64())
	switch percentile := c.random.IntN(100); {
	case percentile < 4:
		var keys []string
		for offset := range keysPerPrefix {
			keys = append(keys, FormatSharedKey(keyIndex-keyIndex%keysPerPrefix+offset))
		}
		return c.recorder.List(c.server, formatSharedPrefix(keyIndex), keys)
	case percentile < 12:
		return c.accessPrivateKey().Err
	case percentile < 42 && c.usesVersions:
		return c.accessVersion(FormatSharedKey(keyIndex))
	default:
		op := c.accessSharedKey(FormatSharedKey(keyIndex))
		switch op.Outcome {
		case Succeeded:
			c.etags[op.Key] = op.ETag
		case NotFound:
			delete(c.etags, op.Key)
		}
		return op.Err
	}
}

// accessPrivateKey uses keys that are written once, so that no overwrite conceals a lost write or deletion.
func (c *client) accessPrivateKey() *Operation {
	formatKey := func(index int) string { return fmt.Sprintf("private/%s/%d", c.name, index) }
	switch percentile := c.random.IntN(100); {
	case percentile < 35 || c.createdCount == 0:
		c.createdCount++
		return c.recorder.Put(c.server, c.chooseWrite(formatKey(c.createdCount-1)))
	case percentile < 45:
		return c.recorder.Delete(c.server, formatKey(c.random.IntN(c.createdCount)), 0)
	default:
		return c.recorder.Get(c.server, formatKey(c.random.IntN(c.createdCount)))
	}
}

func (c *client) accessSharedKey(key string) *Operation {
	switch percentile := c.random.IntN(100); {
	case percentile < 35:
		return c.recorder.Get(c.server, key)
	case percentile < 45:
		return c.recorder.Head(c.server, key)
	case percentile < 55:
		size := max(MinSize, c.recorder.findContent(c.etags[key]).size)
		return c.recorder.GetRange(c.server, key, c.random.IntN(size), c.chooseLogUniform(1, maxExtentSize))
	case percentile < 61:
		return c.recorder.Delete(c.server, key, c.chooseInterruption().ResponseTimeout)
	case percentile < 86:
		return c.recorder.Put(c.server, c.chooseWrite(key))
	case percentile < 93:
		if op := c.recorder.Head(c.server, key); op.IsAnswered() {
			c.etags[key] = op.ETag
		}
		fallthrough
	default:
		write := c.chooseWrite(key)
		write.Condition = Condition{IfMatch: c.etags[key], IfAbsent: c.etags[key] == absent}
		return c.recorder.Put(c.server, write)
	}
}

func (c *client) chooseWrite(key string) Write {
	write := Write{Key: key, Interruption: c.chooseInterruption()}
	switch permille := c.random.IntN(1000); {
	case permille < 3:
		write.IsMultipart, write.Size = true, PartSize+c.chooseLogUniform(1, maxExtentSize)
	case permille < 50:
		write.IsMultipart, write.Size = true, c.chooseLogUniform(MinSize, maxExtentSize)
	case permille < 150:
		write.Size = c.chooseLogUniform(maxInlineSize, maxExtentSize)
	default:
		write.Size = c.chooseLogUniform(MinSize, maxInlineSize)
	}
	return write
}

func (c *client) chooseInterruption() Interruption {
	switch c.random.IntN(24) {
	case 0:
		return Interruption{TruncatesBody: true}
	case 1, 2:
		return Interruption{ResponseTimeout: time.Duration(c.chooseLogUniform(50, 20_000)) * time.Microsecond}
	case 3, 4, 5, 6, 7, 8:
		return Interruption{KeepsConnection: true}
	default:
		return Interruption{}
	}
}

func (c *client) chooseClockSkew() time.Duration {
	skew := time.Duration(c.chooseLogUniform(int(time.Second), int(maxClockSkew)))
	if c.random.IntN(2) == 0 {
		return -skew
	}
	return skew
}

func (c *client) chooseLogUniform(minimum, maximum int) int {
	return int(float64(minimum) * math.Pow(float64(maximum)/float64(minimum), c.random.Float64()))
}
