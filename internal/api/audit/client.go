package audit

import (
	"net/http"
	"net/netip"
	"slices"
	"strings"
)

// findClientAddress returns the client's IP address, and that of the connection if it differs.
//
// Each proxy appends the address of its own client to X-Forwarded-For. Everything to the left of
// the last untrusted address was chosen by that client, and is ignored.
func findClientAddress(r *http.Request, trustedProxies []netip.Prefix) (client, proxy string) {
	remote, err := parseAddress(r.RemoteAddr)
	if err != nil {
		return r.RemoteAddr, ""
	}
	address := remote
	for _, hop := range slices.Backward(strings.Split(strings.Join(r.Header["X-Forwarded-For"], ","), ",")) {
		if !slices.ContainsFunc(trustedProxies, func(network netip.Prefix) bool { return network.Contains(address) }) {
			break
		}
		forwarded, err := parseAddress(strings.TrimSpace(hop))
		if err != nil {
			break
		}
		address = forwarded
	}
	if address == remote {
		return remote.String(), ""
	}
	return address.String(), remote.String()
}

// parseAddress accepts an IP address with or without a port.
func parseAddress(text string) (netip.Addr, error) {
	withPort, err := netip.ParseAddrPort(text)
	address := withPort.Addr()
	if err != nil {
		address, err = netip.ParseAddr(text)
	}
	return address.Unmap().WithZone(""), err
}
