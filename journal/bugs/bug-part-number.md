# partNumber returned another part

Status: current.

The independent model-run check `reports` completed an upload with parts 1, 3 and 7. GetObjectAttributes listed those numbers, but `partNumber=3`
returned part 7, because GetObject counts an object's parts from 1. GetObjectAttributes now does so too (`TestListedPartNumbersSelectTheirParts`).

We first made GetObject search for the uploaded number. That failed `TestMultipartWithCompositeChecksum`, and would break every client that
downloads parts 1 to `x-amz-mp-parts-count`. Cost: a completed object no longer shows its upload's numbers.
