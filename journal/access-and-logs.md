# Permissions and logs that fail safely

Status: current.

Directed tests found permissions that could be bypassed, and logs that lost lines or stopped a server. The rejected options failed on
counterexamples; none was built.

## Indirect deletions

The guard on lifecycle rules asked whether the key may delete the literal key `*`, which a Deny on `raw/*` does not match.

| Option | Result |
|---|---|
| Refuse all rules from a key that has any Deny | Forbids the usual case, a rule for `scratch/` beside a protected `raw/`. |
| Store the key with the rule, and check each deletion | A rule would stop silently when its key is revoked. |
| **Compare the rule's prefix with the policy's patterns** | Chosen. No Deny may match any key with the prefix, and one Allow must match all. |

A tag can trigger another key's rule, so it needs the permission to delete or overwrite the object. The stricter check of Deny statements
applies only to new keys: a stored policy that fails to parse allows nothing, so an upgrade would have disabled those keys.

Refusing a Version 2 URL that has a `prefix` would not help, because its holder can remove the parameter. The whole operation is refused.

## Frozen machines

Both system clocks stop in a freeze, and only a peer's message reveals it. Using the stall monitor for the age of the key table leaves the
requests that are authenticated before that message. A round trip to a peer before each lookup would cost every request. A read has such a
round trip anyway, so it looks up its key again before it answers; a write that overlaps the detection gets 503.

## Logs

- The rotation library called `chown`, which the unit forbids, and kept its descriptor after the file was unlinked. Allowing the call would
  have fixed only the first, so the audit log now rotates its own files and compares the inode before each flush.
- A rate limit alone only delays the displacement of history by unsigned requests: 128 KiB/s fill 128 MiB in 17 minutes. They also have their own files.
- Keeping revoked keys in the key table would fill it for good after a few thousand revocations. Each audit line has the key's description instead.
- The server's log uses the audit log's bounded buffer, without its flush interval. A crash can now lose the last lines before the panic's own output.
