package client

import "context"

// admitCall waits until the selected holder can take another call, and returns its server.
//
// The key may have moved meanwhile. Sending the backlog to its previous holder would make that compete for the lock.
func (r *route) admitCall(ctx context.Context) (server int, err error) {
	for {
		server = r.set.Servers[r.holder]
		hasWaited, err := r.set.Transport.AdmitCall(ctx, server)
		if err != nil || !hasWaited {
			return server, err
		}
		r.selectHolderInSet()
		if r.set.Servers[r.holder] == server {
			return server, nil
		}
		r.set.Transport.ReleaseCall(server)
	}
}
