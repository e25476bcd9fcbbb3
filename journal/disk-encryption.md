# Encryption at rest

Status: current.

## Problem

`grep` found an object's name on every disk of its set, and failed disks leave the building. The store also depends on properties that
encryption easily breaks: no write touches acknowledged bytes, a commit or a cold read costs one seek, freed ranges become holes, and recovery
recognizes a torn write by a sector of zeros.

## Options

Only the last row of each table was built.

| Cipher | Problem |
|---|---|
| AES-GCM per block | Tags move every offset off the sector boundaries, and an append must rewrite the last block, which holds acknowledged entries |
| XTS | Needs no nonce, but the same rewrite for an append that is not a multiple of 16 bytes |
| Encrypting objects in the gateway | The index must order names, so they would stay readable |
| **Counter mode below the store** | Does not authenticate, and needs a key stream that never repeats |

| Source of a file's nonce | Problem |
|---|---|
| Its path | Names recur with other content: after an index rebuild, and after a segment that held only a torn write |
| A header | One more seek to open a file, and shifted offsets for holes and the page cache checks |
| A registry file | One more fsync per file, and one file whose damage loses the disk |
| **Random digits in its name** | One listing per directory and run. Containers keep those short. |

Files are append-only except for the pre-written zeros, which bypass the cipher: encrypted zeros would be the key stream itself. A temporary
check that panicked on any overwrite with other bytes stayed silent in the simulation's default seeds, the disk model and the object tests that we ran it on.

Existing disks are converted by a rebuild. Rewriting files in place would be 12 times cheaper in reads, but leaves plaintext in free blocks.

## Wrong guesses

The first reader returned zeros for any part of a sector that was stored as at least 16 zero bytes, "since ciphertext is never that". A write
can end one byte into a sector, though, and that byte encrypts to zero once in 256 times. If the next write is torn, an acknowledged entry would
read as invalid and be discarded as torn: once in about 131,000 such power losses. We found this by reasoning, and no random test would have. The
edges of a run of zeros are now always decrypted, and recovery looks for torn sectors in the stored bytes.

That raw read first lacked the log reader's tolerance of bad sectors, which two existing tests caught.

## Cost

By itself, decryption ran at 1.4 GB/s for 4 KiB and 2.0 GB/s for 1 MiB (one run of `BenchmarkDecrypt`).

The table compares no protection with encryption, the audit log and a policy together. The last two cost about 3 µs per request
([audit-and-policies](audit-and-policies.md)). 16 x 1 disks on tmpfs, three alternating runs on an overloaded host (load average 80-175):

| Server CPU per operation | Off | On | Medians |
|---|---|---|--:|
| `pipeline` at 15,000/s, 5,000 keys, 6 s, µs | 1,033; 1,013; 1,018 | 1,004; 1,064; 1,059 | +4% |
| PUT of 64 MiB, ms | 526; 529; 513 | 539; 580; 529 | +2% |
| GET of 64 MiB, ms | 194; 194; 194 | 208; 229; 214 | +11% |

The hard-disk benchmark was **not** run with encryption: its emulated disks save memory on repeated bytes, and ciphertext has none. Reads and
writes have the same offsets and sizes either way.
