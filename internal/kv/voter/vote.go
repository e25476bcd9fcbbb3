package voter

import (
	"cmp"
	"context"
	"strings"

	"skerry/internal/base/wire"
	"skerry/internal/format/errcode"
	"skerry/internal/format/recordname"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/lock"
	"skerry/internal/kv/message"
	"skerry/internal/kv/protocol"
	"skerry/internal/storage/disk"
)

// admitToken records the token of a write lock on key, and refuses one that a partition lock fences.
func (v *Voter) admitToken(key string, sender int, process, token uint64) error {
	v.set.View.ObserveToken(token)
	if err := v.raiseTokenCeiling(token); err != nil {
		return err
	}
	return v.checkPartition(key, sender, process, token)
}

func (v *Voter) handleGrant(c Call, body []byte) error {
	d := wire.NewDecoder(body)
	request := message.ReadGrantRequest(d)
	table, err := v.getTable(c, d, true)
	if err != nil {
		return err
	}
	if request.Token != 0 {
		if err := v.admitToken(request.Key, c.Sender, request.Process, request.Token); err != nil {
			return err
		}
		if strings.HasPrefix(request.Key, recordname.ScopeRecordPrefix) {
			v.observePartitionTokens() // A scope's MinToken must exceed them.
		}
	}
	priority := lock.Priority{StartTime: request.StartTime, Position: c.Sender}
	table.Acquire(request.Key, lock.Request{Priority: priority, Token: request.Token}, func(err error) {
		if err != nil || request.Detail == message.DetailNone && request.Token <= v.durableCeiling.Load() {
			c.Reply(nil, cmp.Or(err, v.checkServing(request.Key)))
			return
		}
		v.Serve(c, func() ([]byte, error) { return v.completeGrant(c, table, request) })
	})
	return nil
}

// completeGrant reads the key after its token is in the table, so the reply holds
// every write that passed the fence, synced or not.
func (v *Voter) completeGrant(c Call, table *lock.Table, request message.GrantRequest) ([]byte, error) {
	if err := v.syncTokenCeiling(request.Token); err != nil {
		return nil, err
	}
	if request.Detail == message.DetailNone {
		return nil, v.checkServing(request.Key)
	}
	records, _, err := v.loadKey(c, table, request.Key)
	if err = cmp.Or(err, v.checkServing(request.Key)); err != nil {
		return nil, err
	}
	prefix := wire.AppendUvarint(nil, v.scopes.get(request.Scope).MinToken)
	ctx := context.Background()
	if request.Detail >= message.DetailShards {
		ctx = c.Request.Context() // costs a timer, so only a shard read can be canceled
	}
	return v.encodeRevisions(ctx, prefix, []string{request.Key}, [][]revisioned.Record{records}, request.Detail, disk.Client)
}

func (v *Voter) loadKey(c Call, table *lock.Table, key string) (records []revisioned.Record, newest revisioned.Revision, err error) {
	getRecords := v.store.Get
	if c.forbidsSeeks {
		getRecords = v.store.GetFromMemory
	}
	newest, err = table.LoadNewest(key, func() (newest revisioned.Revision, err error) {
		if records, err = getRecords(key); len(records) > 0 {
			newest = records[len(records)-1].Revision
		}
		return newest, err
	})
	return records, newest, err
}

func (v *Voter) handleRelease(c Call, body []byte) error {
	d := wire.NewDecoder(body)
	key := d.Text()
	table, err := v.getTable(c, d, false)
	if err == nil {
		table.Release(key, c.Sender)
	}
	return err
}

func (v *Voter) handleWrite(c Call, body []byte) error {
	d := wire.NewDecoder(body)
	request := message.ReadWriteRequest(d)
	request.Record.Flags &^= revisioned.HasBody
	if d.Bool() && request.Record.DataShards > 0 {
		request.Record.Flags |= revisioned.HasBody
	}
	shard := d.Bytes()
	trailer := message.ReadWriteTrailer(d)
	table, err := v.getTable(c, d, false)
	if err != nil {
		return err
	}
	if err := v.admitToken(request.Key, c.Sender, request.Process, request.Record.Revision.Token); err != nil {
		return err
	}
	isLive := request.Record.Flags&revisioned.Tombstone == 0
	scope, token := request.Scope, request.Record.Revision.Token
	if err := v.checkScope(scope, token); isLive && err != nil {
		return err
	}
	key := request.Key
	if err := cmp.Or(v.checkVersioning(scope, trailer.Versioning), v.checkServing(key)); err != nil {
		return err
	}
	var check *baseCheck
	if request.BaseReaders.Has(v.set.Position) {
		check = &baseCheck{call: c}
	}
	err = table.AcceptWrite(request.Key, c.Sender, request.Record.Revision, func() error {
		if err := v.storeRows(&request, trailer.Rows); err != nil {
			return err
		}
		return v.storeRecord(&request, shard, 0, func(err error) {
			// A scope that is open after the write was stored is closed only later,
			// so a scan that follows the closing finds every acknowledged write.
			if err == nil && isLive {
				err = v.checkScope(scope, token)
			}
			// Likewise, an export that follows the slot's move finds it.
			err = cmp.Or(err, v.checkServing(key))
			if check != nil {
				check.endWrite(err)
			} else {
				c.Reply(nil, err)
			}
		})
	})
	if err == nil && check != nil {
		v.startBaseRead(&request, check)
	}
	return err
}

func (v *Voter) handleMark(c Call, body []byte) error {
	d := wire.NewDecoder(body)
	request := message.ReadMarkRequest(d)
	if request.Subject == message.MarksOnlyRows && d.Err() == nil {
		v.options.Writes.RecordMark(request) // Rows are stored marked.
		return nil
	}
	if _, err := v.getTable(c, d, false); err != nil {
		return err
	}
	v.options.Writes.RecordMark(request)
	return v.store.Mark(request.Key, request.Revision)
}

func (v *Voter) handleValidate(c Call, body []byte) error {
	d := wire.NewDecoder(body)
	request := message.ReadValidateRequest(d)
	table, err := v.getTable(c, d, true)
	if err != nil {
		return err
	}
	if fence := table.GetFence(request.Key); fence.IsLoaded {
		c.Reply(nil, v.checkNewest(request, fence.Newest))
		return nil
	}
	v.Serve(c, func() ([]byte, error) {
		_, newest, err := v.loadKey(c, table, request.Key)
		if err != nil {
			return nil, err
		}
		return nil, v.checkNewest(request, newest)
	})
	return nil
}

func (v *Voter) checkNewest(request message.ValidateRequest, newest revisioned.Revision) error {
	if !protocol.IsCachedRevisionValid(request.Cached, newest, v.set.View.State().PurgeFloor) {
		return errcode.NewerRevision
	}
	return v.checkServing(request.Key)
}
