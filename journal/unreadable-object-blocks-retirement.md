# An unreadable object blocks a retirement

Status: current.

**Open.** Found by a model's review of the known limits, and shown by the independent model-run check `moves` (`unreadable-object-blocks-retirement`).

**Cause.** A move decodes each object. One that has lost more than `parity` shards of a stripe keeps its move open, until it is deleted or overwritten.
The status names it.

Three fixes were considered, and none was built:

| Option | Why not |
|---|---|
| Retire the set anyway | It destroys the object's readable ranges, and the whole object if a disk was only away. An unrepairable object is never deleted. |
| Copy the readable ranges, and zeros for the rest | The copy would have valid checksums, and return wrong bytes |
| Copy each stored shard unchanged, with its damage | Safe, but it needs a new peer method, and a commit of extents that are not durable, which `Confirm` exists to refuse |
