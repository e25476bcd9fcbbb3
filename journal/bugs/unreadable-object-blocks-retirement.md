# An unreadable object blocks a retirement

Status: current.

**Open.** Found by a model's review of the known limits, and shown by the independent model-run check `moves` (`unreadable-object-blocks-retirement`).

**Cause.** A move decodes each object. One that has lost more than `parity` shards of a stripe keeps its move open, until it is deleted or overwritten.
The status names it.

The [layout's manual](../../docs/layout.md) promises this wait, and no data is lost by it. Four fixes were considered, and none was built:

| Option | Why not |
|---|---|
| Retire the set anyway | It destroys the object's readable ranges, and the whole object if a disk was only away. An unrepairable object is never deleted. |
| Copy the readable ranges, and zeros for the rest | The copy would have valid checksums, and return wrong bytes |
| Copy each stored shard unchanged, with its damage | Safe, but it needs a new peer method, and a commit of extents that are not durable, which `Confirm` exists to refuse |
| Mark the extent as lost in the record, so that reads fail and the set can retire | It discards the readable stripes of that extent and the remaining shards of the others. Nothing distinguishes lost shards from those of a disk that may still be mounted again. |
