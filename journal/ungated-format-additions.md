# Four additions did not wait for format version 4

Status: current.

**Found by** a model's review of the format documents against commit 071869f. Before `upgrade finalize`, a server wrote two trailing catalog fields, the author of
lifecycle rules, and the paths of its peers' disks, for which it called a new method.

**Cause.** Each was considered optional, because the previous release ignores it. But that release then drops or disregards it, so a rollback or a mixed cluster behaved in ways that nothing tested.

**Fix.** The catalog asks its disk's version, and the others ask the gate. A server without an open disk starts at the configuration's initial version. It therefore
waits for a majority of its peers, whose handshakes raise its gate, before it concludes that no paths are stored.

**Tests.** `TestCatalogListsDamageFromFormatVersion4`, `TestRulesNameTheirAuthorFromFormatVersion4`, `TestDiskPathsAreExchangedFromFormatVersion4`.

**Cost.** The bugs that these additions fix remain until the cluster is finalized.
