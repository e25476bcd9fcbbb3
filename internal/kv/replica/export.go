package replica

import (
	"cmp"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/topology"
	"skerry/internal/format/errcode"
	"skerry/internal/kv/message"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/storage/disk"
)

func (r *replica) handleExport(c call, body []byte) error {
	d := wire.NewDecoder(body)
	request := message.ReadExportRequest(d)
	if _, err := r.getTableForAnySender(d, true); err != nil {
		return err
	}
	r.serve(c, func() ([]byte, error) {
		// Before the read, the role shows that the disk acknowledges no further version. After it, that none was dropped.
		if err := r.checkExporting(request.MoveNumber); err != nil {
			return nil, err
		}
		records, err := r.store.Get(request.Key)
		if err = cmp.Or(err, r.checkExporting(request.MoveNumber)); err != nil {
			return nil, err
		}
		scope := protocol.Scope{IsOpen: true}
		if name := (record.Key{Name: request.Key}).Scope(); name != "" {
			scope = r.scopes.get(name)
		}
		prefix := wire.AppendBool(nil, scope.IsOpen)
		prefix = wire.AppendUvarint(prefix, scope.MinToken)
		return r.encodeVersions(c.request.Context(), prefix, []string{request.Key}, [][]disk.Record{records}, request.Detail, disk.Client), nil
	})
	return nil
}

func (r *replica) scanExportedKeys(request *message.ScanRequest) ([]byte, error) {
	if err := r.checkExporting(request.MoveNumber); err != nil {
		return nil, err
	}
	reply, err := r.scanKeys(request)
	return reply, cmp.Or(err, r.checkExporting(request.MoveNumber))
}

// checkExporting refuses a move that does not import from this set now.
func (r *replica) checkExporting(moveNumber uint64) error {
	for _, move := range r.service.sets.Layout.Current().Moves {
		if move.Number == moveNumber && move.Source == r.set.Index && move.Phase == topology.MoveImporting {
			return nil
		}
	}
	return errcode.SlotMoved
}
