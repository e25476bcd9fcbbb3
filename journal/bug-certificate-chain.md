# Only the leaf certificate was checked

Status: current.

The independent model-run check `connectors` renewed a certificate with an expired intermediate, and with another host name. Both replaced the working
chain, and the state stayed `healthy`, as it did when an intermediate expired in service. The loader read only the leaf's dates.

The validity now includes the leaf's issuer, and a renewal must share a name with the current certificate (`TestRenewalNeedsAValidIssuerAndACommonName`).
Higher certificates stay unchecked: without the clients' roots, a second intermediate looks like an expired cross-signed root, which clients ignore.
The check `requests` installed a leaf without its intermediate, which is now refused if the issuer is unchanged.
Cost: changing every name, or dropping the intermediate, takes a restart.

Open: another server's certificate is accepted if it shares a name, such as the load balancer's.
