# Omissions of the audit log

Status: current.

Found by the independent model-run check `permissions`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Up to 122 lifecycle deletions had no line after a restart or an outage | Only successes were logged, but a canceled write can apply | Log them with 503 | `TestCanceledPassReportsEachDeletionThatApplies` |
| `--log-level warn` hid admin actions | They used the server's level | Bypass the level | `TestServerLogHasAdminActionsAndFailedLoginsAtAnyLevel` |
| No line for a logout, a redirect or a 404 | Requests without a key were omitted | Omit only health checks | `TestOnlyHealthChecksHaveNoLine` |
| No key in the line of a request with clock skew | The key was recorded at its lookup | Parse it from the request | `TestAuditLogHasRunningDownloadsAndTheKeysOfSkewedRequests` |
| No trace of 20 downloads after SIGKILL | Lines are written at the end | A further line after 1 s | The same |
| A monitor key displaced 128 MiB in 8 s | Any valid key wrote without a limit | Divert the excess of monitor keys and of denied requests | `TestUnprivilegedRequestsDisplaceFewLines` |

The excess first shared the files and the rate limit of anonymous requests. The independent model-run check `requests` showed that those then displaced 945 of 1,000 denials,
so it has its own files (`TestAnonymousRequestsDisplaceNoDenial`). That check also erased the log with 160 denied DeleteObjects requests, whose status is 200.
They now count as denied (`TestDeniedBulkDeletionsDisplaceFewLines`).

A crash still loses the lines of shorter requests and of the last 0.1 s, because no request waits for the log.
Costs: long downloads have two lines, a repeated lifecycle deletion several, a flood of denied requests displaces earlier excess lines, and the main files have a sixteenth less space.
