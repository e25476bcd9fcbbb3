# Listings and audit lines altered keys

Status: current.

Found by the independent model-run checks `reports`, `proxy` and `permissions`.

A page that ended in a key with a control character made the next page skip 500 of 1,499 ordinary keys. Keys that were not UTF-8 were
accepted, but the backup omitted them, and different ones had equal audit lines. `encoding/xml` and `encoding/json` silently substitute U+FFFD.

- Each of the four listings now refuses a page whose keys XML cannot represent, unless it has `encoding-type=url`. The error names the key.
- Uploads and copies refuse a key that is not UTF-8. Every other operation still accepts it.
- An audit line adds the percent-encoded form of such a name.

Tests: `TestListingNeverAltersAKey`, `TestOnlyExistingKeysMayBeInvalidUTF8`, `TestNamesThatAreNotUTF8StayDistinct`.

Rejected by reasoning: correcting only the marker, because clients also continue after the last key, and would still see a wrong name;
and character references such as `&#x1b;`, which strict parsers reject without naming the key.

Cost: a client that never sends `encoding-type` cannot list past such a key until the key is renamed or deleted.
