package bench

import (
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"sort"
	"strconv"
	"strings"
)

const listPageSize = 100

type listedObject struct {
	Key  string
	Size int64
}

type listResult struct {
	XMLName        xml.Name `xml:"ListBucketResult"`
	IsTruncated    bool
	Contents       []listedObject
	CommonPrefixes []string `xml:"CommonPrefixes>Prefix"`
}

// listPage requests one page and verifies it. startedAt is the ledger's time
// before the successful attempt.
func (s *objectSet) listPage(c *client, query url.Values, maxKeys int, verify func(page *listResult, startedAt uint64) error) error {
	query.Set("list-type", "2")
	query.Set("max-keys", strconv.Itoa(maxKeys))
	get := &request{method: http.MethodGet, query: query.Encode()}
	return c.retry(func() error {
		startedAt := s.ledger.advanceClock()
		page, err := fetchDocument[listResult](c, get)
		if err != nil {
			return err
		}
		if entryCount := len(page.Contents) + len(page.CommonPrefixes); entryCount > maxKeys {
			err = newWrongAnswer("entryCount=%d exceeds max-keys", entryCount)
		} else {
			err = verify(&page, startedAt)
		}
		if err != nil {
			return fmt.Errorf("LIST prefix=%q: %w", query.Get("prefix"), err)
		}
		return nil
	})
}

// listKeys lists the first maxKeys keys of a random directory.
func (s *objectSet) listKeys(c *client, maxKeys int) error {
	directory := s.findDirectory(c.random.IntN(s.count))
	return s.listPage(c, url.Values{"prefix": {s.formatDirectory(directory)}}, maxKeys, func(page *listResult, startedAt uint64) error {
		return s.verifyKeys(page, directory, startedAt)
	})
}

// listAbsentPrefix asks whether a missing key is a directory, as workflow
// engines do after a 404.
func (s *objectSet) listAbsentPrefix(c *client) error {
	return s.listPage(c, url.Values{"prefix": {s.formatAbsentKey(c) + "/"}}, 1, func(page *listResult, _ uint64) error {
		if len(page.Contents)+len(page.CommonPrefixes) > 0 {
			return newWrongAnswer("a prefix that was never written has entries")
		}
		return nil
	})
}

// listDirectories lists common prefixes, starting at a random directory.
func (s *objectSet) listDirectories(c *client) error {
	first := c.random.IntN(s.count) / directorySize
	remainingCount := (s.count-1)/directorySize + 1 - first
	query := url.Values{"prefix": {s.prefix}, "delimiter": {"/"}, "start-after": {strings.TrimSuffix(s.formatDirectory(first), "/")}}
	return s.listPage(c, query, listPageSize, func(page *listResult, _ uint64) error {
		prefixCount := len(page.CommonPrefixes)
		if len(page.Contents) > 0 || prefixCount > remainingCount || !page.IsTruncated && prefixCount < remainingCount {
			return newWrongAnswer("%d keys and %d common prefixes, expected 0 and %d", len(page.Contents), prefixCount, remainingCount)
		}
		for offset, actual := range page.CommonPrefixes {
			if expected := s.formatDirectory(first + offset); actual != expected {
				return newWrongAnswer("common prefix=%q, expected %q", actual, expected)
			}
		}
		return nil
	})
}

// verifyKeys checks the first page of a directory. The keys of other runs and
// processes may be present or absent; only their names and sizes are checked.
func (s *objectSet) verifyKeys(page *listResult, directory int, startedAt uint64) error {
	loaded, nextOffset := s.listDirectory(directory), 0
	var lastKey string
	var ownKeys []string
	for _, object := range page.Contents {
		if object.Key <= lastKey {
			return newWrongAnswer("key=%q is out of order after %q", object.Key, lastKey)
		}
		lastKey = object.Key
		// A created key is a loaded one with a suffix, and so follows it.
		offset := sort.Search(len(loaded), func(offset int) bool { return loaded[offset].Key > object.Key }) - 1
		suffix, hasPrefix := strings.CutPrefix(object.Key, loaded[max(offset, 0)].Key)
		if !hasPrefix || suffix != "" && suffix[0] != '.' {
			return newWrongAnswer("key=%q was never written under this prefix", object.Key)
		}
		if expected := loaded[offset].Size; object.Size != expected {
			return newWrongAnswer("key=%q has size=%d, expected %d", object.Key, object.Size, expected)
		}
		if suffix == "" && offset == nextOffset {
			nextOffset++
		}
		if strings.HasPrefix(suffix, s.ownSuffix) {
			ownKeys = append(ownKeys, object.Key)
		}
	}
	isCovered := func(key string) bool { return !page.IsTruncated || key <= lastKey }
	if nextOffset < len(loaded) && isCovered(loaded[nextOffset].Key) {
		return newWrongAnswer("loaded key=%q is missing", loaded[nextOffset].Key)
	}
	return s.verifyOwnKeys(ownKeys, directory, startedAt, isCovered)
}

// verifyOwnKeys compares the sorted listedKeys of this process with the ledger.
func (s *objectSet) verifyOwnKeys(listedKeys []string, directory int, startedAt uint64, isCovered func(key string) bool) error {
	matchedCount := 0
	for _, sequence := range s.ledger.listDirectory(directory) {
		key, expected := s.formatCreatedKey(sequence), s.ledger.getEntry(sequence).getPresence(startedAt)
		switch _, isListed := slices.BinarySearch(listedKeys, key); {
		case isListed && expected == mustBeAbsent:
			return newWrongAnswer("deleted key=%q is listed", key)
		case isListed:
			matchedCount++
		case expected == mustExist && isCovered(key):
			return newWrongAnswer("acknowledged key=%q is missing", key)
		}
	}
	if matchedCount < len(listedKeys) {
		return newWrongAnswer("one of keys=%q was never written", listedKeys)
	}
	return nil
}
