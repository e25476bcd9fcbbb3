# Downloads retain a transcoded original

Status: current.

**Open.** Found by the independent model-run check `collection` (`downloads-retain-transcoded-original`): an object with overlapping downloads kept 1.83 times its space.
The original is freed at the first moment without a download.

**Cause.** The copy keeps the object's data ID, which names the pin. The collector cannot tell a download of the copy from one of the original.

Three fixes were considered, and none was built:

| Option | Why not |
|---|---|
| Ignore the pins some time after the proof | It cuts a slow download of the original |
| Give the copy a new data ID | Downloads, re-encodings and the test for an overwrite rely on one ID for all extents of an object, which is transcoded a GiB at a time |
| Mark transcoded extents in their IDs, and pin them under another name | Safe, but it changes the extent format and the pins of all servers at once, for a delay that loses nothing |
