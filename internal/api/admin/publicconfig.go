package admin

import (
	"slices"

	"skerry/internal/cluster/topology"
	"skerry/internal/config"
	"skerry/internal/maintenance/pace"
)

// PublicConfig is the part of the configuration that admin commands need. It holds no secret.
type PublicConfig struct {
	Servers []PublicServer `json:"servers"`
	Heal    pace.Limits    `json:"heal"`
}

// PublicServer is the part of config.Server that admin commands need.
type PublicServer struct {
	Name  string   `json:"name"`
	Host  string   `json:"host"`
	S3URL string   `json:"s3_url"`
	Disks []string `json:"disks"`
}

// GetPublicConfig serves the commands of operators who have a key but no configuration file.
func (s *CommandServer) GetPublicConfig() PublicConfig {
	public := PublicConfig{Heal: s.options.Config.Heal.Limits()}
	for id, server := range s.listMachines() {
		public.Servers = append(public.Servers, PublicServer{Name: s.getServerName(id), Host: server.Host, S3URL: server.S3URL, Disks: server.Disks})
	}
	return public
}

// listMachines uses the layout, because the configuration lacks the servers that were added after this one started.
func (s *CommandServer) listMachines() (machines []topology.Machine) {
	servers := s.options.Layout.Current().Servers
	for _, server := range servers {
		// A host that was added again selects its new server.
		isSuccessor := func(other topology.Server) bool { return other.State != topology.Retired && other.Host == server.Host }
		if server.State == topology.Retired && slices.ContainsFunc(servers, isSuccessor) {
			server.Host = ""
		}
		machines = append(machines, server.Machine)
	}
	return machines
}

// ToConfig returns a configuration that has only the public fields.
func (p PublicConfig) ToConfig() *config.Config {
	cluster := &config.Config{Heal: config.Heal{MinDutyCycle: p.Heal.MinDutyCycle, MaxDutyCycle: p.Heal.MaxDutyCycle}}
	for _, server := range p.Servers {
		cluster.Servers = append(cluster.Servers, config.Server{Name: server.Name, Machine: topology.Machine{Host: server.Host, S3URL: server.S3URL, Disks: server.Disks}})
	}
	return cluster
}
