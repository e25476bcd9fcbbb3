# One metadata name in MinIO stopped a migration

Status: current.

**Found by** the independent model-run check `upgrades`. Beside an object with `x-amz-meta-gc%`, `skerry-copy` retried the listing for minutes and copied nothing.

**Cause.** With `metadata=true`, MinIO uses each metadata name as an XML element name, so the page is not well-formed. botocore reports that as a status 500.

**Fix.** The script requests such a page again without metadata, at once.

**Tests.** `TestMigrationOfAMetadataNameThatIsNoXMLName`, and the scenario `metadata-name-stops-migration`. Neither has run with a botocore
old enough to raise `ResponseParserError` instead.

**Cost.** The objects of that page have no fingerprint, so each step reads them again. The switch's check for running writers misses a change of only their tags.
