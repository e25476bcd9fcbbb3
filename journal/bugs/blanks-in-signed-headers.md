# Valid signatures were refused for a tab, and failed HEADs counted as traffic

Status: current.

**Found by** the independent model-run check `frontends`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| rclone got 403 for a metadata value with a tab, and the AWS CLI for one with U+00A0. | Clients disagree on the characters that they collapse before signing. | Verification tries all three forms. | `TestVerifyAcceptsSDKSignatures`, `TestVerifyAcceptsCollapsedUnicodeSpaces` |
| Each failed HEAD added 200 bytes to `skerry_s3_sent_bytes_total`. | The error document was counted, although it is not sent. | It is not counted. | `TestObservations` |

**Cost.** A wrong signature is computed six times instead of twice.
