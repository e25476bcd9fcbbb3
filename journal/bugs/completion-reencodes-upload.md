# A completion without two servers rewrites its upload

Status: current. Open: no safe fix exists at the present space overhead.

**Found by** the independent model-run check `extents` (`completion-reencodes-whole-upload`, expected to fail). The completion is correct, but its duration grows with the upload.

**Cause.** An acknowledged object must survive the loss of `m` more disks, even if the absent ones never return. A part has `k = n - m - 1` data shards, so it has that redundancy only with at most one disk away.

**Why the work must grow with the upload.** With `a` disks away, any `n - a - m` of the others must determine the object. So they need on average `1 / (n - a - m)` of its size each, under any code.
They have `1 / k`. For `a = 2`, the completion must therefore write at least `(n - 2) / (k (k - 1))` new bytes per uploaded byte: 0.30 with 8 disks, and 0.13 with 16.

| Option, by reasoning | Result |
|---|---|
| Write the two missing shards to other disks of the set | Unsafe. Those two disks then hold four shards, and with `m - 2` more disks they take `m + 2` of the `k + m + 1`. |
| Count the shards of the absent disks | Unsafe. They may be destroyed already; it is the mistake of [self-copies without redundancy](self-copy-lacks-redundancy.md). |
| Add only the missing redundancy, with a second code | Still proportional to the upload, and needs a new extent format |
| Give every part `m` spare shards | No work at the completion, but 2.0 instead of 1.45 raw bytes per byte for all large uploads until they are transcoded |

A repeated completion resumes the re-encoding, and the response is kept alive meanwhile.
