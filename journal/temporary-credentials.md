# Temporary credentials without stored state

Status: current.

**Problem.** A key for each job filled the key table after 2,264 keys, each creation rewrote that table in 55 to 260 ms, and only an admin key could create one
([expired keys](expired-keys.md)). The targets were 5,000 AssumeRole calls a second on one host, and at most 1.1 times the CPU time of `pipeline` with a temporary credential and a bucket policy.

## Where a session lives

| Option | Result |
|---|---|
| A record for each session, as in MinIO | A quorum write for each credential, a read on each server that first sees it, and a purge. Not built; MinIO's figures are below |
| A token under a key that derives from the cluster secret | In a rotation, a server that has only the old secret cannot open new tokens, and the retirement ends all old ones |
| A token under a key that derives from the placement key, like the MAC of key IDs | That key can never be changed, so one leaked `cluster.yaml` could forge sessions forever |
| **A token under a random key of its role** | Chosen. The key table already survives rotations, and the role's deletion destroys the key |

Roles are entries of the key table, so they share its replication, its handover and its bound of 3 s. A second table would have needed all three again.
Entries are immutable and merge in any order, which cannot make a name unique. A creation therefore reads the table again and withdraws itself if it finds a rival.
A crash in between leaves an ambiguous name, which AssumeRole refuses instead of guessing. `role delete` waits 3 s: a stale server could otherwise issue
a credential of the old role after its successor exists, and boto3 would keep that dead credential for 45 minutes.

The token is encrypted, because presigned URLs carry it, and it has the subject and the session policy. Random 96-bit nonces under one key are safe for 2^32 tokens, which is
10 days at the target rate, so each token derives its own key. The role's ID has a MAC, so a foreign or damaged token costs no I/O.

**The cache of opened tokens** gains this by itself: a lookup takes 0.6 µs instead of 22 to 30 µs, most of which parses the session policy. A whole refused GET in the handler takes
17.5 to 19.1 µs with a key, and 20.0 to 23.5 µs with a session (Go benchmarks, three runs, on a busy host). The cache holds no decision: expiry and revocation are checked for each request.

## Web identities

`go-oidc` verifies the tokens. I expected to use its `RemoteKeySet` too, but it keeps a withdrawn key until a token with an unknown key arrives, fetches again for every
bad signature, and reads a response of any size. Its discovery also lets the issuer name any host. `webidentity.keyCache` fetches after a minute or for an unknown key ID, at most four times a second.
A token with an unknown ID waits for the next fetch, because refusing it at once would let forged tokens make a new key fail.

The tests use a real `kube-apiserver`, with a rotation of its signing key, and a small issuer of our own for the tokens that no real one signs.
Amazon's shortest lifetime is 15 minutes, and clients send no duration for a web identity. A role's `--max-duration` may therefore be shorter,
so that a test can let a credential expire during an upload of 15 s.

## Results

`scripts/bench-credentials.sh` with `PHASE_SECONDS=5`, commit 37246bb4: 16 servers of 4 disks on tmpfs and the generator, on one idle host of 32 cores, without TLS or an audit log.
Skerry and MinIO RELEASE.2025-01-20 alternated, three runs each. No request failed, and no answer was wrong.

| AssumeRole with a new session policy, 300 clients | Calls/s | p50, ms | p99, ms | Server CPU per call |
|---|---|---|---|---|
| Skerry | 73,627; 74,373; 76,627 | 2.8-3.0 | 17.7-17.9 | 227-234 µs |
| MinIO | 43; 61; 59 | 4,500-5,000 | 9,400-11,100 | 445-665 ms |

MinIO's latency is as long as the window, so its figure is rough. With 4 servers on 3 cores it reached 104/s, and Skerry 11,395/s, in one run each. An earlier trial with another client gave MinIO 170/s.

| `pipeline` at 20,000/s: server CPU per operation, µs | Run 1 | Run 2 | Run 3 | p50, ms |
|---|---|---|---|---|
| An ordinary key | 1,225; 1,212 | 1,212; 1,226 | 1,214; 1,245 | 2.7-4.7 |
| A session with a session policy | 1,224; 1,214 | 1,219; 1,233 | 1,221; 1,230 | 2.8-4.9 |
| That and a bucket policy of three statements | 1,214; 1,228 | 1,230; 1,233 | 1,252; 1,244 | 3.1-5.0 |
| The last over the first | 1.00 | 1.01 | 1.02 | |

All operations used one session, and the data set had 20,000 keys, so this is not the full size. A saturated cluster batches better and needs less CPU time per operation.
Against its limit of 320 µs, the 3.5 µs of a session would be 1%. The median latency was 0.3 to 0.9 ms higher with the bucket policy, which I have not explained.

### Where the time goes

| AssumeRole | |
|---|---|
| Limit | The handler needs about 55 µs, so 32 cores could answer 580,000/s if HTTP, the kernel and the generator were free |
| Reached | 74,000/s, with 17 cores in the servers. The generator has at most 10 threads, and was not varied |
| Typical call; slowest 1% | 3 ms; 18 ms. A call uses no disk and no peer, so all but 0.2 ms is waiting for a processor, in a server or the generator |
| In the handler, by a CPU profile | Parsing the session policy 31%, encoding XML 21%, sealing the token 17%, parsing the form 9%, the signature and admission 8% |

That is 15 times the target, so I optimized nothing.

## Deviations from Amazon

- A session cannot assume a role. Amazon allows chains of one hour each, which can renew themselves.
- A session ends with the key that has assumed its role. At Amazon it outlasts that key.
- A session policy also limits what a bucket policy grants to the session's own ARN.
- The root key may assume a role, so that a new cluster can be tried without another key.

## Not done

- A role cannot be edited, and one session cannot be revoked by itself. Both need mutable entries in the key table.
- An unreachable issuer appears in the server's log, but not in `skerry status`.
- Only the AWS CLI and boto3 were tested with a web identity. Other clients may ignore the endpoint for STS. With a session token, their usual tests also passed once for s5cmd, rclone, samtools, deltalake and `mc`.
