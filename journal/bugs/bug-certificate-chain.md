# Only the leaf certificate was checked

Status: current.

The independent model-run check `connectors` renewed a certificate with an expired intermediate, and with another host name. Both replaced the working
chain, and the state stayed `healthy`, as it did when an intermediate expired in service. The loader read only the leaf's dates.

The validity now includes the leaf's issuer, and a renewal must share a name with the current certificate (`TestRenewalNeedsAValidIssuerAndACommonName`).
Higher certificates first stayed unchecked: without the clients' roots, a second intermediate looks like an expired cross-signed root, which clients ignore.
The check `requests` installed a leaf without its intermediate, which is now refused if the issuer is unchanged.
Cost: changing every name, or dropping the intermediate, takes a restart.

That check also installed another server's certificate, which shared the load balancer's name, and a chain with an expired second intermediate (`rejected-renewal-is-installed`).
A renewal must now keep the server's own host. The current chain stands in for the clients' roots: an expired certificate is accepted only for an authority that is a root
of that chain (`TestRenewalNeedsTheOwnHostAndValidUpperIntermediates`). Cost: a renewal that changes to another root and includes an expired cross-signed copy of it is refused until that copy is removed.
The expiry of a second intermediate in service is still not reported.
