# `secret retire` and `upgrade finalize` trusted the answering server

Status: current.

**Found by** the independent model-run check `procedures`. `secret retire` exited with 0 and removed the previous secret from the file, after which every stored access key got 503, or a disk
was undecryptable. The trigger was a removed server that still ran, or a recovery in which one server had not been restarted. Beside a removed server, `upgrade finalize` always failed.

**Cause.** The command line selects the first ready server, and a removed one is ready. That server decided by its own `secrets.previous`, not the file's, whether to check the
disks and re-encrypt the keys. Finalizing begins with the answering server's disks, and a removed server has none.

**Fix.**

- The request has a fingerprint of the file's previous secrets, and the answering server refuses unless they are its own.
- A removed server answers these commands with 421, and the command line tries the next server.
- `retire` also asks the removed servers, and refuses while one runs with the old secrets, which it would keep accepting.
- A removed server whose secrets differ from the members' refuses every command. Its `key create` would otherwise undo the re-encryption. This was found by reading, during the fix.

Adding the previous secrets to the fingerprint that peers exchange was rejected: servers of two releases would then disagree about equal files.

**Tests.** `TestRetireNeedsThePreviousSecretOnTheAnsweringServer` and `TestCommandsBesideRunningRemovedServers` in `test/operations`.

**Cost.** `secret retire` needs a command line and an answering server of this release.
