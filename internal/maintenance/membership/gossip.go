package membership

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/topology"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/rpc"
)

const (
	// announcementInterval bounds how long a server that has missed an epoch and reconnects stays behind.
	announcementInterval = 250 * time.Millisecond
	fetchTimeout         = 2 * time.Second
	// fetcherCount keeps a peer that stalls after its announcement from delaying the layout.
	fetcherCount = 3
)

// Gossip spreads published layouts, without the set of the layout record. Each server announces its
// epoch to all peers, and fetches the layout from any that is ahead. At the initial epoch it sends nothing.
type Gossip struct {
	transport *transport.Transport
	layout    *topology.Tracker
	logger    *slog.Logger

	// announced is the encoding of the layout with the highest announced epoch.
	announced atomic.Pointer[[]byte]
	offers    chan announcement

	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

type announcement struct {
	server int
	epoch  uint64
}

// StartGossip registers methods on t, so it must precede Transport.Start.
func StartGossip(t *transport.Transport, layout *topology.Tracker, logger *slog.Logger) *Gossip {
	ctx, cancel := context.WithCancel(context.Background())
	g := &Gossip{transport: t, layout: layout, logger: logger, offers: make(chan announcement, topology.MaxSetSize), cancel: cancel}
	g.announced.Store(new([]byte))
	t.Handle(rpc.AnnounceEpoch, g.handleAnnouncement)
	t.Handle(rpc.FetchLayout, func(request *transport.Request) { request.Reply(*g.announced.Load()) })
	g.goroutines.Go(func() { g.announceEpochs(ctx) })
	for range fetcherCount {
		g.goroutines.Go(func() { g.fetchLayouts(ctx) })
	}
	return g
}

// Close stops the goroutines of g.
func (g *Gossip) Close() {
	g.cancel()
	g.goroutines.Wait()
}

func (g *Gossip) announceEpochs(ctx context.Context) {
	if _, err := g.layout.WaitForSuccessor(ctx, topology.InitialEpoch); err != nil {
		return
	}
	for ctx.Err() == nil {
		layout, superseded := g.layout.Watch()
		g.logger.Info("layout installed", "epoch", layout.Epoch, "moves", len(layout.Moves))
		encoded, err := layout.Encode()
		if err != nil {
			panic("a published layout cannot be encoded again: " + err.Error())
		}
		g.announced.Store(&encoded)
		g.repeatAnnouncement(ctx, layout.Epoch, superseded)
	}
}

func (g *Gossip) repeatAnnouncement(ctx context.Context, epoch uint64, superseded <-chan struct{}) {
	message := wire.AppendUvarint(nil, epoch)
	// A repetition can wait to share a write with other traffic.
	for notify := g.transport.Notify; ; notify = g.transport.NotifyLazy {
		for server := range g.transport.CountServers() {
			notify(server, transport.Control, rpc.AnnounceEpoch, message)
		}
		select {
		case <-time.After(announcementInterval):
		case <-superseded:
			return
		case <-ctx.Done():
			return
		}
	}
}

func (g *Gossip) handleAnnouncement(request *transport.Request) {
	offer := announcement{server: request.From, epoch: wire.NewDecoder(request.Payload.Bytes).Uvarint()}
	if offer.epoch <= g.layout.Current().Epoch {
		return
	}
	select {
	case g.offers <- offer:
	default: // The peer repeats it.
	}
}

func (g *Gossip) fetchLayouts(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case offer := <-g.offers:
			if err := g.fetchLayout(ctx, offer); err != nil {
				g.logger.Debug("layout was not fetched", "peer", offer.server, "epoch", offer.epoch, "cause", err)
			}
		}
	}
}

func (g *Gossip) fetchLayout(ctx context.Context, offer announcement) error {
	if offer.epoch <= g.layout.Current().Epoch {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	encoded, err := g.transport.Call(ctx, offer.server, transport.Small, rpc.FetchLayout)
	if err != nil {
		return err
	}
	layout, err := topology.Decode(encoded, g.layout.Current())
	if err != nil {
		return err
	}
	g.layout.Install(layout)
	return nil
}
