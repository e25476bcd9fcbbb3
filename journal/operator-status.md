# Problems of clients and buckets, resize progress and replaced machines

Status: current.

None of these decisions is on a request's path, so they were made by reasoning and checked by tests, without measurements.

## Problems that one server observes

A full bucket, a failing lifecycle scan and a client's wrong clock were visible only to that client, or in one server's log. Each server now
sends them in one list with its description, and the reporting server removes duplicates. They do not change the state, which describes redundancy.

| Problem | Rejected rule | Why | Rule |
|---|---|---|---|
| Quota | Usage at or above the quota, alone | Reservations stop a bucket just below it, so the usual case would be missed | Also a write that was refused in the last hour and still does not fit |
| Lifecycle | The last page failed | A pass skips a key that it cannot delete, so the next page would hide the failure | Only a whole pass without an error clears it |
| Lifecycle | Any failure since such a pass | One restart would warn until the next pass, up to a day later | From the second failure |

## The status of an older release

Commit 586ee3e sends no problems, tolerance or layout, and their zero values were printed. Deriving them in the client would need a second
definition of health for that release's disk fields. The command instead reports the state and fails. Commit 0e13b4f lacks only optional fields.

## Progress of a resize

The layout held the remaining slots but not their initial number. Deriving it from the sets' capacities is wrong when a removal starts during a
growth, and a count in the browser restarts with the page. So the layout stores the highest number since it was last settled.

## A replaced machine with emptied disks

Only its disk IDs marked a machine as replaced. Without them it could connect while its successor restarted, and peers keep the first live process.

| Option | Result |
|---|---|
| Peers prefer the process at the layout's address | The old machine formats empty mount points by itself, and then publishes its own address |
| Exit without disks at any address other than the layout's | Also stops a new machine that replaces a dead successor |
| **Store the replaced address, and exit there without a copy** | Chosen. It needs format version 3, so it does not cover earlier copies. Rebuilding the server on the old machine needs another host name or peer port. |
