# A hung certificate file blocked a start

Status: current.

The independent model-run check `connectors` replaced the certificate by a FIFO. A starting server then ignored SIGTERM, and `skerry status` never ended:
only reloads had a timeout. The first read of a server now fails after 5 s (`TestHungCertificateFileKeepsThePreviousCertificate`).
So does that of an admin command (`TestHungCertificateFileFailsTheCommand`).
