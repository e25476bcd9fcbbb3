# Upgrades with the real binaries of each release

Status: current. A model that wrote none of the product ran this check. It found no loss of data and no wrong answer.

**Problem.** The archives of `test/compatibility` hold a few objects each, and no test enables versioning on a bucket of an earlier release and then packs its objects.

## Method

The binaries of `586ee3e`, `0e13b4f`, `071869f` and `8726206` were built from `git archive`. A script that is not in the repository drove them with boto3, without retries. Each server had one disk on tmpfs, and the host was overloaded.

The old release wrote two buckets, which on 8 servers had 454 objects and 205 MiB:

- Objects of 0 bytes to 40 MiB on both sides of the size limits, multipart objects, copies, overwrites and deletions, with metadata, checksums and changed tags.
- Six open uploads, bucket tags, a read-only key for one bucket, a read-write key and a revoked key.
- From `0e13b4f` on, also lifecycle and CORS rules, and a key with a policy.

After each step, the script compared every body, header and tag, a range of each object, the listings, the parts and each key's permissions with the old release's answers.

1. It followed one procedure of [the upgrade guide](../docs/upgrading.md). **With one stop** is a kill of all servers, `upgrade migrate`, a rollback to `8726206` and a return.
   **Rolling** restarts one server at a time while three clients write and verify, through a finalized `8726206`. `586ee3e` reaches that release by a stop.
   A cluster of `8726206` rolls forward, back and forward again.
2. It finalized, enabled versioning on one bucket, and packed with `pack_age: 1s`. `skerry locate` then found every sampled object of 129 to 300 KiB in a pack.
3. It completed the open uploads, overwrote a third of the versioned keys and deleted another third, ran `skerry heal compact`, rebuilt a disk and killed all servers.
4. It read every `null` version and every current object without `m` servers.

## Results

Commit `68eceac5` is the last change of the product. Each row is one run at each commit named.

| Release | Procedure | Servers | At commit | Requests during the restarts | Differences or failed requests |
|---|---|--:|---|--:|--:|
| `586ee3e` | One stop | 8 | `11e8f062`, `45caef9e`, `68eceac5` | | 0 |
| `0e13b4f` | One stop | 8 | `11e8f062`, `45caef9e`, `68eceac5` | | 0 |
| `071869f` | One stop | 8 | `11e8f062`, `45caef9e`, `68eceac5` | | 0 |
| `586ee3e` | Rolling | 8 | `11e8f062` | 1,746 | 0 |
| `0e13b4f` | Rolling | 8 | `11e8f062` | 5,575 | 0 |
| `071869f` | Rolling | 8 | `11e8f062` | 4,507 | 0 |
| `8726206` | Rolling | 4; 16 | `11e8f062` | 4,520; 12,206 | 0 |
| `8726206` | Rolling | 8 | `45caef9e`; `68eceac5` | 6,509; 7,627 | 0 |

Two earlier runs with `586ee3e` reported differences in the listings. That release printed milliseconds, and later ones print whole seconds, as the changelog says. The runs in the table compare its times in seconds.

These existing tests ran once with the product of `45caef9e` and the real binaries. They were not repeated after the last two fixes.

| Tests | Result |
|---|---|
| All of `test/compatibility` | All pass. They add a check of linearizability during the upgrade and the rollback, rebuilds between mixed releases, and the old binaries' refusal of a finalized disk. |
| The 31 scenarios that start an earlier release | 22 pass. The other 9 are listed as expected failures, and fail as [the known issues](../docs/known-issues.md) describe. |

**Not checked by the script:** flash, TLS for clients, several disks in a server, quotas, and the loss of unsynced writes.
