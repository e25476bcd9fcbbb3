# Expired access keys

Status: current.

With one expiring key for each job, 2,264 keys filled the table of 1 MiB, and no further key could be created although all had expired.

| Option | Result |
|---|---|
| Omit expired keys whenever a copy is written | A copy that missed the write restores them in the next merge, and one wrong clock loses valid keys. |
| A background task | Another loop, although only a creation can fill the table. |
| Revoke every expired key at each creation | The manual said that an expired key stays listed, which helps to explain a failed job. |
| **A creation revokes them once there are 100, or the table is full** | Chosen. It uses the time that a majority of clocks has reached, and the existing purge of revoked IDs. |

That purge began only at 83,000 IDs, and every creation sorts and encodes them all. It now starts at 4,096, for at most 1 s, and its failure fails nothing until the old limit.
The time of a creation was not measured again.
