package audit

import (
	"net/http"
	"net/netip"
	"slices"
	"strings"
)

// IdentifyClient returns the client's IP address, which is invalid if the connection has none, and whether the client uses TLS.
func IdentifyClient(r *http.Request, trustedProxies []netip.Prefix) (address netip.Addr, isSecure bool) {
	remote, _ := parseAddress(r.RemoteAddr)
	isSecure = r.TLS != nil
	if protocols := r.Header["X-Forwarded-Proto"]; protocols != nil && isTrusted(remote, trustedProxies) {
		// A proxy may append to the list of the client, which can thus make it only less secure.
		isSecure = !slices.ContainsFunc(strings.Split(strings.Join(protocols, ","), ","), func(protocol string) bool {
			return !strings.EqualFold(strings.TrimSpace(protocol), "https")
		})
	}
	return followProxies(r, remote, trustedProxies), isSecure
}

func isTrusted(address netip.Addr, trustedProxies []netip.Prefix) bool {
	return slices.ContainsFunc(trustedProxies, func(network netip.Prefix) bool { return network.Contains(address) })
}

// findClientAddress returns the client's IP address, and that of the connection if it differs.
func findClientAddress(r *http.Request, trustedProxies []netip.Prefix) (client, proxy string) {
	remote, err := parseAddress(r.RemoteAddr)
	if err != nil {
		return r.RemoteAddr, ""
	}
	if address := followProxies(r, remote, trustedProxies); address != remote {
		return address.String(), remote.String()
	}
	return remote.String(), ""
}

// followProxies returns the client behind the connection from address. Each proxy appends the address of its own client
// to X-Forwarded-For. Everything to the left of the last untrusted address was chosen by that client, and is ignored.
func followProxies(r *http.Request, address netip.Addr, trustedProxies []netip.Prefix) netip.Addr {
	if !isTrusted(address, trustedProxies) {
		return address
	}
	for _, hop := range slices.Backward(strings.Split(strings.Join(r.Header["X-Forwarded-For"], ","), ",")) {
		if !isTrusted(address, trustedProxies) {
			break
		}
		forwarded, err := parseAddress(strings.TrimSpace(hop))
		if err != nil {
			break
		}
		address = forwarded
	}
	return address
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
