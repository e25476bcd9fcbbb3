package s3header

import (
	"fmt"
	"strings"

	"skerry/internal/kv/record"
	"skerry/internal/object/s3error"
)

const minBucketNameLength = 3

// FindHostBucket returns the bucket of a virtual-host request, or "" for a
// path-style request. The longest matching domain wins.
func FindHostBucket(host string, domains []string) (bucket string) {
	host, _, _ = strings.Cut(host, ":")
	for _, domain := range domains {
		if strings.EqualFold(host, domain) {
			return ""
		}
		name, found := strings.CutSuffix(strings.ToLower(host), "."+strings.ToLower(domain))
		if found && (bucket == "" || len(name) < len(bucket)) {
			bucket = name
		}
	}
	if len(bucket) < minBucketNameLength {
		return "" // A host such as s3.DOMAIN is a load balancer.
	}
	return bucket
}

// SplitPath never cleans the path: "a//b" and "../c" are ordinary keys.
func SplitPath(path, hostBucket string) (bucket, key string) {
	path = strings.TrimPrefix(path, "/")
	if hostBucket != "" {
		return hostBucket, path
	}
	bucket, key, _ = strings.Cut(path, "/")
	return bucket, key
}

// CheckVersionID refuses text that no version can have as its ID.
func CheckVersionID(text string) error {
	if _, isValid := record.ParseVersionID(text); !isValid || text == "" {
		return fmt.Errorf("%w: %.64q is not a version ID", s3error.ErrInvalidArgument, text)
	}
	return nil
}
