# Garbage collection cut the download of a paused gateway

Status: current.

**Found by** a model's review of this journal, where it was an [accepted limit](../extent-slow-clients.md#a-paused-gateway), and shown by the independent
model-run check `extents`.

**Symptoms.** A gateway was paused for 75 s, 0.3 s into a GET, and the key was overwritten. The client received 1 or 2 of 64 MiB.

**Cause.** A download took its pin only after one second or 4 MiB.

**Fix.** Before its first byte, a download has either fetched its whole range or asked a majority for the pin. In the first case it keeps its buffers
for an idle client unless the pin was granted within 3 s, because a later pin may follow the collection.

A download whose first request failed still proceeded; see [its own entry](download-with-refused-pin.md).

**Test.** `TestDownloadSurvivesCollectionIfItsGatewayPausesAtTheFirstByte`.

**Cost.** One round trip to the set's servers before a GET of over 256 KiB that spans several stripes or is open-ended. Other reads are unchanged.
