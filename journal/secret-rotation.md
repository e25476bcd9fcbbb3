# Rotating the root key and the cluster secret

Status: current.

## Problem

The documented root key rotation stopped at its first command, which signed with a key that no server knew yet. A changed cluster secret
needed an outage and left a key table that could be neither read nor replaced. That secret had four uses: peer certificates, the table's
encryption, the MAC in key IDs, and console sessions.

## Choices

They came from enumerating which configurations meet during a rolling restart: *old*, *both* and *new*. Only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| How many restarts? | Three (accept, use, drop), as with one certificate per server | Two. The dialer lists its certificates in the TLS hello, so *both* connects to either neighbour. |
| Which root key does the command line use? | Try the new one, then the old: each attempt is a failed login | The previous one while the file has it. *Old* and *both* accept it. |
| How is the table encrypted? | Under the new secret: *old* cannot read it. Twice: it would halve the size limit. | One data key, wrapped under each secret |
| What signs key IDs? | A growing list of retired MAC keys in the table | A key derived from the placement key, which never changes. The MAC is only a load filter. |
| What if the old secret is lost? | Start an empty table automatically: a typing error in one file would delete every key | An error that names `skerry key reset` |

IDs from format version 1 fail the filter once their secret is retired. They all predate the process that lacks that secret, so a server
skips the filter until it has read the table once.

Retiring rewrites all three copies of the table, where other updates need two. A copy that missed the rewrite would be unreadable for good, and
the next loss of one set would then lock out every client.

## Result

On four real processes, with clients that never retry, the first runs of the procedures had 10,308 operations during a root key rotation, and
14,543 during an upgrade followed by a cluster secret rotation. None failed.

## Not done

Secrets are not reloaded while a server runs, so a leaked root key stays valid until `secret retire` [revokes it](bugs/old-root-key-after-retire.md). That change also reversed the choice of the command line's key.
