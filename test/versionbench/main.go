// Command versionbench times each operation on versions against any S3 store, at small and large counts of versions and keys.
// scripts/bench-versions.sh runs it on a new cluster. It leaves its buckets behind.
package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/alecthomas/kong"
	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"
)

const (
	bodySize = 256
	pageSize = 100
	hotKey   = "manifest"
)

type command struct {
	Endpoint   []string `required:"" placeholder:"URL" help:"S3 URLs. Loads use all of them, and measurements the first."`
	AccessKey  string   `required:"" env:"SKERRY_ACCESS_KEY"`
	SecretKey  string   `required:"" env:"SKERRY_SECRET_KEY"`
	Versions   []int    `default:"1,1000000" help:"Versions of the key in each bucket versions-COUNT."`
	Keys       []int    `default:"1000,100000" help:"Keys of two versions in each bucket keys-COUNT."`
	Samples    int      `default:"100" help:"Requests of each measurement, one at a time."`
	ObjectLock bool     `help:"Give the buckets object lock with a default retention, and time its operations instead."`
	Clients    int      `default:"512" help:"Concurrent requests of a load."`

	clients []*s3.Client
}

// bucket is one data set. Its measurements use key.
type bucket struct {
	name, key       string
	oldestVersionID *string
	// addedVersionIDs has the versions that the measurements have added and not removed, oldest first.
	addedVersionIDs []*string
	// changeCount makes each default retention and each extension differ from the previous one.
	changeCount int32
}

type operation struct {
	name string
	run  func(ctx context.Context, client *s3.Client, b *bucket) error
}

func main() {
	var c command
	parser := kong.Parse(&c)
	parser.FatalIfErrorf(c.run(context.Background()))
}

func (c *command) run(ctx context.Context) error {
	httpClient := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: c.Clients}, Timeout: time.Minute}
	for _, endpoint := range c.Endpoint {
		c.clients = append(c.clients, s3.New(s3.Options{
			BaseEndpoint: &endpoint, Region: "us-east-1", UsePathStyle: true, HTTPClient: httpClient,
			Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
				return aws.Credentials{AccessKeyID: c.AccessKey, SecretAccessKey: c.SecretKey}, nil
			}),
		}))
	}
	var buckets []*bucket
	for _, count := range c.Versions {
		b, err := c.loadBucket(ctx, fmt.Sprint("versions-", count), count, func(int) string { return hotKey })
		if err != nil {
			return err
		}
		buckets = append(buckets, b)
	}
	for _, count := range c.Keys {
		b, err := c.loadBucket(ctx, fmt.Sprint("keys-", count), 2*count, func(index int) string { return fmt.Sprintf("%08d", index%count) })
		if err != nil {
			return err
		}
		buckets = append(buckets, b)
	}
	return c.measureOperations(ctx, buckets)
}

func (c *command) loadBucket(ctx context.Context, name string, writeCount int, formatKey func(index int) string) (*bucket, error) {
	b, client, started := &bucket{name: name, key: formatKey(0)}, c.clients[0], time.Now()
	_, err := client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: &name, ObjectLockEnabledForBucket: &c.ObjectLock})
	if err == nil && c.ObjectLock {
		err = b.setDefaultRetention(ctx, client)
	} else if err == nil {
		configuration := &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled}
		_, err = client.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{Bucket: &name, VersioningConfiguration: configuration})
	}
	if err == nil {
		b.oldestVersionID, err = putVersion(ctx, client, name, b.key, 0)
	}
	if err != nil {
		return nil, fmt.Errorf("create bucket %q: %w", name, err)
	}
	writers, ctx := errgroup.WithContext(ctx)
	var lastIndex atomic.Int64
	for writer := range c.Clients {
		writers.Go(func() error {
			for index := int(lastIndex.Add(1)); index < writeCount; index = int(lastIndex.Add(1)) {
				if _, err := putVersion(ctx, c.clients[writer%len(c.clients)], name, formatKey(index), index); err != nil {
					return fmt.Errorf("load bucket %q: %w", name, err)
				}
			}
			return nil
		})
	}
	err = writers.Wait()
	fmt.Printf("load %s: %.0f PUTs/s\n", name, float64(writeCount)/time.Since(started).Seconds())
	return b, err
}

func formatBody(index int) []byte { return fmt.Appendf(nil, "%0*d", bodySize, index) }

func putVersion(ctx context.Context, client *s3.Client, bucketName, key string, index int) (versionID *string, err error) {
	output, err := client.PutObject(ctx, &s3.PutObjectInput{Bucket: &bucketName, Key: &key, Body: bytes.NewReader(formatBody(index))})
	if err != nil {
		return nil, err
	}
	return output.VersionId, nil
}

// measureOperations alternates between the buckets, so that a drift of the machine affects all alike.
// Each round of the operations returns the key to its initial versions.
func (c *command) measureOperations(ctx context.Context, buckets []*bucket) error {
	operations := listOperations()
	if c.ObjectLock {
		operations = listLockOperations()
	}
	latencies := map[[2]string][]time.Duration{}
	for range c.Samples {
		for _, b := range buckets {
			for _, op := range operations {
				started := time.Now()
				if err := op.run(ctx, c.clients[0], b); err != nil {
					return fmt.Errorf("%s in bucket %q: %w", op.name, b.name, err)
				}
				latencies[[2]string{op.name, b.name}] = append(latencies[[2]string{op.name, b.name}], time.Since(started))
			}
		}
	}
	fmt.Print("median/p99 in ms:")
	for _, b := range buckets {
		fmt.Print(" ", b.name)
	}
	for _, op := range operations {
		fmt.Print("\n", op.name, ":")
		for _, b := range buckets {
			sorted := slices.Sorted(slices.Values(latencies[[2]string{op.name, b.name}]))
			fmt.Printf(" %.2f/%.1f", sorted[len(sorted)/2].Seconds()*1000, sorted[(len(sorted)-1)*99/100].Seconds()*1000)
		}
	}
	fmt.Println()
	return nil
}

func listOperations() []operation {
	return []operation{
		{"GET", func(ctx context.Context, client *s3.Client, b *bucket) error { return b.readVersion(ctx, client, nil) }},
		{"PUT", func(ctx context.Context, client *s3.Client, b *bucket) error { return b.addVersion(ctx, client) }},
		{"LIST", func(ctx context.Context, client *s3.Client, b *bucket) error {
			_, err := client.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: &b.name, MaxKeys: aws.Int32(pageSize)})
			return err
		}},
		{"DELETE", func(ctx context.Context, client *s3.Client, b *bucket) error {
			output, err := client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: &b.key})
			if err == nil {
				b.addedVersionIDs = append(b.addedVersionIDs, output.VersionId)
			}
			return err
		}},
		{"GET oldest", func(ctx context.Context, client *s3.Client, b *bucket) error {
			return b.readVersion(ctx, client, b.oldestVersionID)
		}},
		{"LIST 3 versions", func(ctx context.Context, client *s3.Client, b *bucket) error { return b.listVersions(ctx, client, 3) }},
		{"LIST 100 versions", func(ctx context.Context, client *s3.Client, b *bucket) error {
			return b.listVersions(ctx, client, pageSize)
		}},
		{"remove noncurrent", func(ctx context.Context, client *s3.Client, b *bucket) error {
			return b.removeAddedVersion(ctx, client)
		}},
		{"remove marker", func(ctx context.Context, client *s3.Client, b *bucket) error {
			return b.removeAddedVersion(ctx, client)
		}},
	}
}

func (b *bucket) addVersion(ctx context.Context, client *s3.Client) error {
	versionID, err := putVersion(ctx, client, b.name, b.key, -1)
	b.addedVersionIDs = append(b.addedVersionIDs, versionID)
	return err
}

func (b *bucket) readVersion(ctx context.Context, client *s3.Client, versionID *string) error {
	output, err := client.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.name, Key: &b.key, VersionId: versionID})
	if err != nil {
		return err
	}
	defer output.Body.Close()
	body, err := io.ReadAll(output.Body)
	if err == nil && (len(body) != bodySize || bytes.Equal(body, formatBody(-1)) || versionID != nil && !bytes.Equal(body, formatBody(0))) {
		return fmt.Errorf("versionID=%q has the wrong body %q", aws.ToString(versionID), body)
	}
	return err
}

// listVersions requires that the key's current version is the delete marker of this round.
func (b *bucket) listVersions(ctx context.Context, client *s3.Client, limit int32) error {
	output, err := client.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: &b.name, MaxKeys: &limit})
	if err == nil && (len(output.DeleteMarkers) != 1 || !*output.DeleteMarkers[0].IsLatest || len(output.Versions) < 2) {
		return fmt.Errorf("markerCount=%d and versionCount=%d, expected one current marker and at least 2 versions", len(output.DeleteMarkers), len(output.Versions))
	}
	return err
}

func (b *bucket) removeAddedVersion(ctx context.Context, client *s3.Client) error {
	_, err := client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: &b.key, VersionId: b.addedVersionIDs[0]})
	b.addedVersionIDs = b.addedVersionIDs[1:]
	return err
}
