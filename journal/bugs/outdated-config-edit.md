# Commands edited an outdated `cluster.yaml` and said to distribute it

Status: current.

**Found by** a model's reading of `secret rotate`, and confirmed by the test below. With a copy from before a rotation of the encryption key, the command succeeded and printed
"Copy it to every host", which overwrites the only copies of that key. `cluster add` had the same mistake.

**Cause.** A valid root key was the only evidence that the file was current.

**Fix.** `secret rotate`, `secret retire` and `cluster add` first compare the file with every member. It must list each, and contain each one's current secrets as current or previous ones.
Equality would be too strict, because several secrets can be rotated before the first restart. Up to `parity` servers of a set may be silent: a key that only they have costs no data.
The first fix accepted a copy from the middle of a completed rotation, which restored the retired secret, as the independent model-run check `backups` showed.
`secret rotate` and `cluster add` now also require that the answering server still accepts the file's previous secrets.

**Tests.** `TestOutdatedConfigIsNotEdited` and `TestConfigWithARetiredSecretIsNotEdited` in `test/operations`.

**Cost.** `secret rotate root-key` now needs a running cluster, and the three commands need an answering server of this release.
