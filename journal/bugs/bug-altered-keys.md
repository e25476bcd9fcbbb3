# Listings and audit lines altered keys

Status: current.

Found by the independent model-run checks `reports`, `proxy` and `permissions`.

A page that ended in a key with a control character made the next page skip 500 of 1,499 ordinary keys. Keys that were not UTF-8 were
accepted, but the backup omitted them, and different ones had equal audit lines. `encoding/xml` and `encoding/json` silently substitute U+FFFD.

- Without `encoding-type=url`, a truncated page of objects ends at its last entry that XML can represent. A page that would still end in an altered key is refused, and the error names the key.
- Uploads and copies refuse a key that is not UTF-8. Every other operation still accepts it.
- An audit line adds the percent-encoded form of such a name.

Tests: `TestTruncatedListingNeverEndsInAnAlteredKey`, `TestOnlyExistingKeysMayBeInvalidUTF8`, `TestNamesThatAreNotUTF8StayDistinct`.

The first fix refused every page with such a key. The independent model-run check `requests` showed that one key then kept rclone, s5cmd and PyArrow from listing its directory.

Rejected by reasoning: correcting only the marker, because clients also continue after the last key;
and character references such as `&#x1b;`, which strict parsers reject without naming the key.

Cost: a client that never sends `encoding-type` still sees U+FFFD in such a key, and cannot list past a whole page of them.
