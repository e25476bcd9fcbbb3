# Malformed requests destroyed data

Status: current.

Found by the independent model-run check `connectors`. Each came from a lenient default of net/http or encoding/xml.

| Request | Effect | Now |
|---|---|---|
| A PUT without `Content-Length` or `Transfer-Encoding` | Emptied the object | 411, as in S3 |
| An empty `ObjectSizeGreaterThan` | Counted as 0, so the rule deleted every object | 400 |
| Two `Key` or `ETag` elements in DeleteObjects; an unknown element in a `Tag` | One was ignored | 400 |

Tests: `TestUploadWithoutFramingIsRefused` and `TestAmbiguousElementsAreRefused`. `TestUnusualRequestForms` covers three omissions that it also found:
`If-Range` with `partNumber`, `Vary` on a 501, and CreateBucket with an empty chunked body.

The first fix also refused stored documents. The independent model-run check `requests` showed that an upgrade then stopped all rules of such a bucket,
and that reading them got 500 (`TestStoredEmptySizeDisablesOnlyItsRule`).

Costs: an empty upload needs `Content-Length: 0`. A stored rule with an empty size is disabled.
