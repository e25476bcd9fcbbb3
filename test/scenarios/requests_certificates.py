"""Scenarios for certificate renewals."""

import time

from cluster import Cluster, check_result, check_setup, wait_until
from s3 import Request
from tlsutil import SERVER_NAMES, create_authority, create_certificate, install_chain, send_tls_request, start_tls_cluster


def test_rejected_renewal_is_installed(cluster: Cluster) -> None:
    """A renewal that clients reject must not replace the current certificate in a healthy cluster. The control shares no name with it."""
    start_tls_cluster(cluster, 4)
    directory, names = cluster.directory, f"subjectAltName={SERVER_NAMES}"
    create_certificate(directory, "unrelated", "intermediate", "subjectAltName=DNS:other.test")
    create_certificate(directory, "other-server", "intermediate", "subjectAltName=DNS:node02.test,DNS:s3.test,DNS:*.s3.test")
    create_certificate(directory, "renewed", "intermediate", names)
    create_authority(directory, "expired-upper", "root", not_after="20210101000000Z")
    create_authority(directory, "lower", "expired-upper")
    create_certificate(directory, "lower-leaf", "lower", names)
    failures = {}
    for chain in ["unrelated", "intermediate"], ["other-server", "intermediate"], ["renewed"], ["lower-leaf", "lower", "expired-upper"]:
        install_chain(directory, ["leaf", "intermediate"])
        check_setup(wait_until(lambda: send_tls_request(cluster, Request("HEAD")).is_success(), 5), "a valid chain to work", "errors")
        install_chain(directory, chain)
        time.sleep(2)
        response = send_tls_request(cluster, Request("HEAD"))
        if not response.is_success():
            failures["+".join(chain)] = f"{str(response)[-110:]}; is_healthy={cluster.is_healthy()}"
    check_setup("unrelated+intermediate" not in failures, "the control to keep the certificate", failures)
    check_result(not failures, "HeadBucket to succeed after each renewal", failures)
