# With high parity, a deletion after the start of versioning left no version

Status: fixed. No release had versioning. It needed a set whose parity exceeds a quarter of its disks, which only early releases could create.

Seed 12001044 at `7f1489c2` has 8 disks with parity 3. Versioning was enabled at 22.5 s, and a deletion at 25.3 s destroyed the null version instead of adding a marker.

Two disks had missed the change, and one of them belonged to the key's holder. Five disks refused its tombstone as outdated, and those two accepted it.
The gateway then resolved the write. The first five grants came from both accepting disks and three others, and three disks without a revision do not prove that it failed. So the recovery committed it.

The rule was that an outdated write reaches at most `m` disks, and so is never chosen. The second half needs `Q - m > m`, which is a parity of at most a quarter.
The same inequality is behind the known issue that a failed write can apply later; we had not seen that versioning depends on it.

| Option | Verdict |
|---|---|
| The holder reports the five refusals as proof | Another holder's recovery could still choose the write |
| Refuse versioning with high parity | Safe, but the parity of a cluster never changes |
| A higher write quorum for scope records | A failed change would leave an unmarked scope that nobody can read until more disks return |
| After the scopes are written, send the state to every disk, and wait for `n - Q + m + 1` | Chosen. That is `W` or fewer for every other geometry, which sends nothing |

The cost is that 7 of those 8 disks must be up for a change of versioning or of the default retention. Writes continue while it is pending.
`TestHighParitySetEnablesVersioningOnlyIfNoRecoveryCanChooseAnOutdatedWrite` and the mutation `versioning-with-high-parity` check it.

Not covered: a set that is added later gets its scopes from `W` disks only. By reading, the same recovery is possible there until the other disks have caught up. No seed has shown it.
