# Four additions did not wait for format version 4

Status: current.

**Found by** a model's review of the format documents against commit 071869f. Before `upgrade finalize`, a server wrote two trailing catalog fields, the author of
lifecycle rules, and the paths of its peers' disks, for which it called a new method.

**Cause.** Each was considered optional, because the previous release ignores it. But that release then drops or disregards it, so a rollback or a mixed cluster behaved in ways that nothing tested.

**Fix.** The catalog asks its disk's version, and the others ask the gate. A server without an open disk starts at the configuration's initial version. It therefore
waits for a majority of its peers, whose handshakes raise its gate, before it concludes that no paths are stored.

**Tests.** `TestCatalogListsDamageFromFormatVersion4`, `TestRulesNameTheirAuthorFromFormatVersion4`, `TestDiskPathsAreExchangedFromFormatVersion4`.

**Not gated.** The state values `heal/sweep-requests` and `heal/swept-copy`, and the space in a `DiskReport`, are written at every format version. Commit 071869f reads state values only by name,
and keeps the others through compaction and recovery. It skips unknown protobuf fields, whose numbers no release has used, and does not forward reports. A gate would only bring the bugs back until the cluster is finalized.
`TestRollbackToTheVersion3Release` covers the reports and the queue with the real binary. In a separate run, that binary served every object from a copied disk and from disks with pending sweeps, which resumed after the next upgrade.

**Cost.** The bugs that these additions fix remain until the cluster is finalized.
