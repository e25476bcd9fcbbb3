package access

import "context"

// Service is built by NewService(Options{Topology, Records, RootID, RootSecret string, ClusterSecret []byte, Logger}) (*Service, error).
type Service struct{}

func (s *Service) Close()                                                                     {}
func (s *Service) LookupKey(ctx context.Context, id string) (key *Key, err error)             { return }
func (s *Service) CreateKey(ctx context.Context, request CreateRequest) (key *Key, err error) { return }
func (s *Service) ListKeys(ctx context.Context) (keys []*Key, err error)                      { return }
func (s *Service) RevokeKey(ctx context.Context, id string) (err error)                       { return }
