package replica

import (
	"slices"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/errcode"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/voter"
)

// registerHandlers routes each method of handlers to the part of a replica that getPart selects.
func registerHandlers[Part any](g *Registry, handlers map[rpc.Method]func(Part, voter.Call, []byte) error, getPart func(*replica) Part) {
	for method, handler := range handlers {
		g.options.Transport.Handle(method, func(request *transport.Request) {
			d := wire.NewDecoder(request.Payload.Bytes)
			c, r, err := g.routeRequest(request, d)
			if err != nil {
				request.Fail(err)
				return
			}
			err = errcode.NotVoting
			if r != nil {
				err = handler(getPart(r), c, d.Rest())
			}
			if err != nil {
				c.Reply(nil, err)
			}
		})
	}
}

// routeRequest reads the prefix of a request. The replica is nil if its disk is offline.
func (g *Registry) routeRequest(request *transport.Request, d *wire.Decoder) (voter.Call, *replica, error) {
	set, digest, err := quorum.ReadPrefix(d, g.sets)
	if err != nil {
		return voter.Call{}, nil, err
	}
	c := voter.Call{Request: request, Set: set, Digest: digest, Sender: slices.Index(set.Servers, request.From)}
	r := g.findReplica(set.Index)
	if r != nil {
		c.Epochs = r.voter.GetEpochs()
	}
	return c, r, nil
}
