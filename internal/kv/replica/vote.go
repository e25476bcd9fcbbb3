package replica

import (
	"cmp"
	"context"
	"strings"

	"skerry/internal/base/buffer"
	"skerry/internal/base/wire"
	"skerry/internal/format/errcode"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/lock"
	"skerry/internal/kv/message"
	"skerry/internal/kv/protocol"
	"skerry/internal/storage/disk"
)

// getTable returns the lock table for a well-formed request from a member of the set.
func (r *replica) getTable(c call, d *wire.Decoder, mustVote bool) (*lock.Table, error) {
	if c.sender < 0 {
		return nil, errcode.Malformed
	}
	return r.getTableForAnySender(d, mustVote)
}

func (r *replica) getTableForAnySender(d *wire.Decoder, mustVote bool) (*lock.Table, error) {
	table := r.table.Load()
	switch {
	case d.Err() != nil:
		return nil, errcode.Malformed
	case table == nil || mustVote && !r.isVoting.Load():
		return nil, errcode.NotVoting
	}
	return table, nil
}

// serve runs a handler that may block, and replies with its result, which it recycles.
func (r *replica) serve(c call, handler func() ([]byte, error)) {
	r.service.workers.Go(func() {
		body, err := handler()
		c.reply(body, err)
		buffer.Put(body)
	})
}

// admitToken records the token of a write lock on key, and refuses one that a range lock fences.
func (r *replica) admitToken(key string, sender int, process, token uint64) error {
	r.set.View.ObserveToken(token)
	if err := r.raiseTokenCeiling(token); err != nil {
		return err
	}
	return r.checkRange(key, sender, process, token)
}

func (r *replica) handleGrant(c call, body []byte) error {
	d := wire.NewDecoder(body)
	request := message.ReadGrantRequest(d)
	table, err := r.getTable(c, d, true)
	if err != nil {
		return err
	}
	if request.Token != 0 {
		if err := r.admitToken(request.Key, c.sender, request.Process, request.Token); err != nil {
			return err
		}
		if strings.HasPrefix(request.Key, recordname.ScopeRecordPrefix) {
			r.observeRangeTokens() // A scope's MinToken must exceed them.
		}
	}
	priority := lock.Priority{StartTime: request.StartTime, Position: c.sender}
	table.Acquire(request.Key, lock.Request{Priority: priority, Token: request.Token}, func(err error) {
		if err != nil || request.Detail == message.DetailNone && request.Token <= r.durableCeiling.Load() {
			c.reply(nil, cmp.Or(err, r.checkServing(request.Key)))
			return
		}
		r.serve(c, func() ([]byte, error) { return r.completeGrant(c, table, request) })
	})
	return nil
}

// completeGrant reads the key after its token is in the table, so the reply holds
// every write that passed the fence, synced or not.
func (r *replica) completeGrant(c call, table *lock.Table, request message.GrantRequest) ([]byte, error) {
	if err := r.syncTokenCeiling(request.Token); err != nil {
		return nil, err
	}
	if request.Detail == message.DetailNone {
		return nil, r.checkServing(request.Key)
	}
	records, _, err := r.loadKey(table, request.Key)
	if err = cmp.Or(err, r.checkServing(request.Key)); err != nil {
		return nil, err
	}
	prefix := wire.AppendUvarint(nil, r.scopes.get(request.Scope).MinToken)
	ctx := context.Background()
	if request.Detail >= message.DetailShards {
		ctx = c.request.Context() // costs a timer, so only a shard read can be canceled
	}
	return r.encodeVersions(ctx, prefix, []string{request.Key}, [][]disk.Record{records}, request.Detail, disk.Client), nil
}

func (r *replica) loadKey(table *lock.Table, key string) (records []disk.Record, newest disk.Version, err error) {
	newest, err = table.LoadNewest(key, func() (newest disk.Version, err error) {
		if records, err = r.store.Get(key); len(records) > 0 {
			newest = records[len(records)-1].Version
		}
		return newest, err
	})
	return records, newest, err
}

func (r *replica) handleRelease(c call, body []byte) error {
	d := wire.NewDecoder(body)
	key := d.Text()
	table, err := r.getTable(c, d, false)
	if err == nil {
		table.Release(key, c.sender)
	}
	return err
}

func (r *replica) handleWrite(c call, body []byte) error {
	d := wire.NewDecoder(body)
	request := message.ReadWriteRequest(d)
	request.Record.Flags &^= disk.HasBody
	if d.Bool() && request.Record.DataShards > 0 {
		request.Record.Flags |= disk.HasBody
	}
	shard := d.Bytes()
	table, err := r.getTable(c, d, false)
	if err != nil {
		return err
	}
	if err := r.admitToken(request.Key, c.sender, request.Process, request.Record.Version.Token); err != nil {
		return err
	}
	isLive := request.Record.Flags&disk.Tombstone == 0
	scope, token := request.Scope, request.Record.Version.Token
	if err := r.checkScope(scope, token); isLive && err != nil {
		return err
	}
	key := request.Key
	if err := r.checkServing(key); err != nil {
		return err
	}
	var check *baseCheck
	if request.BaseReaders.Has(r.set.Position) {
		check = &baseCheck{call: c}
	}
	err = table.AcceptWrite(request.Key, c.sender, request.Record.Version, func() error {
		return r.storeRecord(&request, shard, 0, func(err error) {
			// A scope that is open after the write was stored is closed only later,
			// so a scan that follows the closing finds every acknowledged write.
			if err == nil && isLive {
				err = r.checkScope(scope, token)
			}
			// Likewise, an export that follows the slot's move finds it.
			err = cmp.Or(err, r.checkServing(key))
			if check != nil {
				check.endWrite(err)
			} else {
				c.reply(nil, err)
			}
		})
	})
	if err == nil && check != nil {
		r.startBaseRead(&request, check)
	}
	return err
}

func (r *replica) handleMark(c call, body []byte) error {
	d := wire.NewDecoder(body)
	request := message.ReadMarkRequest(d)
	if _, err := r.getTable(c, d, false); err != nil {
		return err
	}
	r.missed.recordMark(request)
	return r.store.Mark(request.Key, request.Version)
}

func (r *replica) handleValidate(c call, body []byte) error {
	d := wire.NewDecoder(body)
	request := message.ReadValidateRequest(d)
	table, err := r.getTable(c, d, true)
	if err != nil {
		return err
	}
	if fence := table.GetFence(request.Key); fence.IsLoaded {
		c.reply(nil, r.checkNewest(request, fence.Newest))
		return nil
	}
	r.serve(c, func() ([]byte, error) {
		_, newest, err := r.loadKey(table, request.Key)
		if err != nil {
			return nil, err
		}
		return nil, r.checkNewest(request, newest)
	})
	return nil
}

func (r *replica) checkNewest(request message.ValidateRequest, newest disk.Version) error {
	if !protocol.IsCachedVersionValid(request.Cached, newest, r.set.View.State().PurgeFloor) {
		return errcode.NewerVersion
	}
	return r.checkServing(request.Key)
}
