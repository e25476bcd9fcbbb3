package config

import (
	"cmp"
	"fmt"
	"math"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"skerry/internal/cluster/topology"
	"skerry/internal/storage/media"
)

var hostNamePattern = regexp.MustCompile(`^[A-Za-z0-9_]([A-Za-z0-9._-]{0,252})$`)

var rackPattern = regexp.MustCompile(`^[A-Za-z0-9._-]{1,63}$`)

// Server is one server of a Config.
type Server struct {
	Name string
	// Machine has the addresses at which clients and peers reach the server.
	topology.Machine
	S3Port int
	// S3BindAddress and PeerBindAddress are where it listens.
	S3BindAddress, PeerBindAddress string
	// FlashDirectory is "" if the server has no flash device.
	FlashDirectory string
	// Media is "" unless it is configured.
	Media media.Type
}

// IsLocal reports whether the server belongs to a cluster on one machine, whose disks are usually plain directories.
func (s Server) IsLocal() bool { return isLoopback(s.Host) }

// ListMachines returns the Machine of each server, by ID.
func (c *Config) ListMachines() []topology.Machine {
	machines := make([]topology.Machine, len(c.Servers))
	for id, server := range c.Servers {
		machines[id] = server.Machine
	}
	return machines
}

// FindServer is FindMachine for the servers of c.
func (c *Config) FindServer(name string) (int, error) { return FindMachine(c.ListMachines(), name) }

// RefuseAmbiguousNames returns an error if one of names is both a server's name and another server's host.
// FindMachine selects the former, which an operator who means the host does not expect.
func (c *Config) RefuseAmbiguousNames(names ...string) error {
	for _, named := range c.Servers {
		if !slices.Contains(names, named.Name) {
			continue
		}
		for _, other := range c.Servers {
			if other.Host != named.Host && hasHostPrefix(other.Host, named.Name) {
				return fmt.Errorf("%q is the name of the server on %s, and the host of %s; pass the full host name with a final dot: %s. or %s. respectively",
					named.Name, named.Host, other.Name, named.Host, other.Host)
			}
		}
	}
	return nil
}

// FindMachine returns the ID of the server called name, or of the only
// server whose host is name with or without a domain.
func FindMachine(machines []topology.Machine, name string) (int, error) {
	var matches []int
	for index, server := range machines {
		if topology.FormatServerName(index) == name {
			return index, nil
		}
		if hasHostPrefix(server.Host, name) || hasHostPrefix(name, server.Host) {
			matches = append(matches, index)
		}
	}
	if len(matches) != 1 {
		return 0, fmt.Errorf("unknown server %q: expected server0 to %s, or the host name of exactly one server",
			name, topology.FormatServerName(len(machines)-1))
	}
	return matches[0], nil
}

func hasHostPrefix(host, prefix string) bool {
	return strings.HasPrefix(strings.ToLower(host)+".", strings.ToLower(prefix)+".")
}

// CountColocatedServers returns how many servers run on the host of the given
// server, including that server.
func (c *Config) CountColocatedServers(index int) int {
	count := 0
	for _, server := range c.Servers {
		if identifyMachine(server.Host) == identifyMachine(c.Servers[index].Host) {
			count++
		}
	}
	return count
}

// identifyMachine maps all loopback addresses to one name.
func identifyMachine(host string) string {
	if address, err := netip.ParseAddr(host); err == nil && address.IsLoopback() {
		return "localhost"
	}
	return strings.ToLower(host)
}

func isLoopback(host string) bool { return identifyMachine(host) == "localhost" }

// chooseBindHost binds a host name to all interfaces, because a machine often
// resolves its own name to a loopback address that peers cannot reach.
func (f *File) chooseBindHost(host string) string {
	if f.BindAddress == "" && (net.ParseIP(host) != nil || isLoopback(host)) {
		return host
	}
	return f.BindAddress
}

func (f *File) resolveServers(baseDirectory string) ([]Server, error) {
	if f.BindAddress != "" && net.ParseIP(f.BindAddress) == nil {
		return nil, rejectField("bind_address", "%q is not an IP address", f.BindAddress)
	}
	if len(f.Servers) == 0 {
		return nil, rejectField("servers", "expected at least one entry with hosts and disks")
	}
	builder := serverListBuilder{file: f, baseDirectory: baseDirectory, owners: map[string]string{}}
	for index, group := range f.Servers {
		if err := builder.addGroup(fmt.Sprintf("servers[%d]", index), group); err != nil {
			return nil, err
		}
	}
	return builder.servers, nil
}

type serverListBuilder struct {
	file          *File
	baseDirectory string
	servers       []Server
	// owners maps the description of each address and disk to its server's name.
	owners map[string]string
}

func expandField(path string, patterns Patterns, limit int) ([]string, error) {
	names, err := patterns.Expand()
	switch {
	case err != nil:
		return nil, rejectField(path, "%w", err)
	case len(names) == 0 || slices.Contains(names, ""):
		return nil, rejectField(path, "expected one or more non-empty values")
	case len(names) > limit:
		return nil, rejectField(path, "%d values exceed the limit of %d", len(names), limit)
	}
	return names, nil
}

func (b *serverListBuilder) addGroup(path string, group ServerGroup) error {
	hosts, err := expandField(path+".hosts", group.Hosts, topology.MaxServerCount-len(b.servers))
	if err != nil {
		return err
	}
	disks, err := b.resolveDisks(path+".disks", group.Disks)
	if err != nil {
		return err
	}
	group.S3Port = cmp.Or(group.S3Port, DefaultS3Port)
	group.PeerPort = cmp.Or(group.PeerPort, group.S3Port+1)
	racks, err := assignRacks(group.Racks, len(hosts))
	if err != nil {
		return rejectField(path+".racks", "%w", err)
	}
	for index, host := range hosts {
		if err := b.addServer(path, group, host, racks[index], disks); err != nil {
			return err
		}
	}
	return nil
}

// assignRacks returns the rack of each of serverCount servers, which it divides in order among the labels of patterns.
func assignRacks(patterns Patterns, serverCount int) ([]string, error) {
	racks := make([]string, serverCount)
	labels, err := patterns.Expand()
	if err != nil || len(labels) == 0 {
		return racks, err
	}
	if serverCount%len(labels) != 0 {
		return nil, fmt.Errorf("%d servers cannot be divided evenly among %d racks; for racks of unequal size, give one label per server",
			serverCount, len(labels))
	}
	for index := range racks {
		racks[index] = labels[index*len(labels)/serverCount]
		if !rackPattern.MatchString(racks[index]) {
			return nil, fmt.Errorf("rack %q: expected 1 to 63 letters, digits, dots, hyphens or underscores", racks[index])
		}
	}
	return racks, nil
}

func (b *serverListBuilder) resolveDisks(path string, patterns Patterns) ([]string, error) {
	disks, err := expandField(path, patterns, topology.MaxDisksPerServer)
	if err != nil {
		return nil, err
	}
	isAdded := b.file.Layout.InitialServers > 0 && len(b.servers) >= b.file.Layout.InitialServers
	if !isAdded && len(b.servers) > 0 && len(disks) != len(b.servers[0].Disks) {
		return nil, rejectField(path, "%d disks, but server0 has %d; all servers need the same number",
			len(disks), len(b.servers[0].Disks))
	}
	for index := range disks {
		disks[index] = resolvePath(b.baseDirectory, disks[index])
	}
	for _, outer := range disks {
		for _, inner := range disks {
			if strings.HasPrefix(inner, outer+"/") {
				return nil, rejectField(path, "disk %s is inside disk %s", inner, outer)
			}
		}
	}
	return disks, nil
}

func (b *serverListBuilder) addServer(path string, group ServerGroup, host, rack string, disks []string) error {
	if net.ParseIP(host) == nil && !hostNamePattern.MatchString(host) {
		return rejectField(path+".hosts", "%q is not a host name or IP address; omit any scheme and port", host)
	}
	bindHost, scheme := b.file.chooseBindHost(host), "https://"
	if b.file.S3.TLSCertificate == "" {
		scheme = "http://"
		if !isLoopback(bindHost) && !b.file.S3.AllowHTTP {
			return rejectField(path+".hosts", "%s listens outside loopback, which needs TLS: set s3.tls_certificate and "+
				"s3.tls_key, or s3.allow_http (in `skerry init`: --tls-certificate and --tls-key, or --allow-http)", host)
		}
	}
	if err := b.claimPort(path+".s3_port", host, group.S3Port); err != nil {
		return err
	}
	if err := b.claimPort(path+".peer_port", host, group.PeerPort); err != nil {
		return err
	}
	for _, disk := range disks {
		if err := b.claimResource(path+".disks", "disk "+disk+" on "+identifyMachine(host)); err != nil {
			return err
		}
	}
	if !slices.Contains([]media.Type{"", media.Auto, media.HDD, media.SSD}, group.Media) {
		return rejectField(path+".media", "is %q, expected auto, hdd or ssd", group.Media)
	}
	flashDirectory, err := b.claimFlash(path+".flash", group.Flash, host, disks)
	if err != nil {
		return err
	}
	b.servers = append(b.servers, Server{
		Name: topology.FormatServerName(len(b.servers)),
		Machine: topology.Machine{
			Host:        host,
			S3URL:       scheme + joinHostPort(host, group.S3Port),
			PeerAddress: joinHostPort(host, group.PeerPort),
			Rack:        rack,
			Disks:       disks,
		},
		FlashDirectory:  flashDirectory,
		Media:           group.Media,
		S3Port:          group.S3Port,
		S3BindAddress:   joinHostPort(bindHost, group.S3Port),
		PeerBindAddress: joinHostPort(bindHost, group.PeerPort),
	})
	return nil
}

// claimFlash returns the resolved directory.
func (b *serverListBuilder) claimFlash(path, directory, host string, disks []string) (string, error) {
	if directory == "" {
		return "", nil
	}
	directory = resolvePath(b.baseDirectory, directory)
	for _, disk := range disks {
		if strings.HasPrefix(directory+"/", disk+"/") {
			return "", rejectField(path, "%s is inside disk %s", directory, disk)
		}
	}
	return directory, b.claimResource(path, "flash "+directory+" on "+identifyMachine(host))
}

func (b *serverListBuilder) claimPort(path, host string, port int) error {
	if port < 1 || port > math.MaxUint16 {
		return rejectField(path, "port %d is outside 1 to %d", port, math.MaxUint16)
	}
	return b.claimResource(path, "address "+joinHostPort(strings.ToLower(host), port))
}

// claimResource assigns resource to the server that is being added.
func (b *serverListBuilder) claimResource(path, resource string) error {
	if owner, found := b.owners[resource]; found {
		return rejectField(path, "%s is already used by %s", resource, owner)
	}
	b.owners[resource] = topology.FormatServerName(len(b.servers))
	return nil
}

func joinHostPort(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }
