# `heal compact` skipped an object with an unreadable extent map

Status: fixed. No release had the command.

The search for garbage treats every shard of an object as referenced if it cannot read one of the object's extent maps. That is right for the periodic scan, which returns later.
`heal compact` used the same function, and so reported that it had erased every disk while the previous content of that key was still there.

A review suspected this, but could not reproduce it by stopping servers: a stopped disk makes the command incomplete anyway, and one disk that can read the map collects for all.
The map must also be longer than 96 bytes, or it is in the index. `TestCommandWaitsForAnUnreadableExtentMap` overwrites an object with an upload of five parts, and removes the map's shards from all disks.

The search now returns the shards that it could not examine. The command reads their maps again for a minute, and then fails and names a record.
Failing at once was simpler, but a key that is overwritten during the read would then fail the command on a busy cluster. A lookup that fails for lack of descriptors no longer counts as a removal either.
