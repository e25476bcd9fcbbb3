# HAProxy discarded the request after a refused upload

Status: current.

**Found by** the independent model-run check `maintenance` (`refused-upload-fails-next-request-through-proxy`). After a PUT with `Expect: 100-continue` was refused, boto3's next request hung for 60 s or failed.

**Cause.** The server answers with `Connection: close`. HAProxy removes that hop-by-hop header, keeps the client's connection, and discards the next request as the body that the client omitted.

**Fix.** The frontend sets `Connection: close` on every response with a status of 300 or more to a request with `Expect`.

**Test.** `TestProxyClosesTheConnectionOfAnUploadThatIsRefusedBeforeItsBody`.

**Cost.** An upload that fails after its body was sent loses its connection too.
