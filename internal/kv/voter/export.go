package voter

import (
	"cmp"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/topology"
	"skerry/internal/format/errcode"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/message"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/storage/disk"
)

func (v *Voter) handleExport(c Call, body []byte) error {
	d := wire.NewDecoder(body)
	request := message.ReadExportRequest(d)
	if _, err := v.getTableForAnySender(d, true); err != nil {
		return err
	}
	v.Serve(c, func() ([]byte, error) {
		// Before the read, the role shows that the disk acknowledges no further revision. After it, that none was dropped.
		if err := v.checkExporting(request.MoveNumber); err != nil {
			return nil, err
		}
		records, err := v.store.Get(request.Key)
		if err = cmp.Or(err, v.checkExporting(request.MoveNumber)); err != nil {
			return nil, err
		}
		scope := protocol.Scope{IsOpen: true}
		if name := (record.Key{Name: request.Key}).Scope(); name != "" {
			scope = v.scopes.get(name)
		}
		prefix := wire.AppendUvarint(message.AppendExportedScope(nil, scope), scope.MinToken)
		return v.encodeRevisions(c.Request.Context(), prefix, []string{request.Key}, [][]revisioned.Record{records}, request.Detail, disk.Client)
	})
	return nil
}

func (v *Voter) scanExportedKeys(request *message.ScanRequest) ([]byte, error) {
	if err := v.checkExporting(request.MoveNumber); err != nil {
		return nil, err
	}
	reply, err := v.scanKeys(request)
	return reply, cmp.Or(err, v.checkExporting(request.MoveNumber))
}

// checkExporting refuses a move that does not import from this set now.
func (v *Voter) checkExporting(moveNumber uint64) error {
	for _, move := range v.options.Layout.Current().Moves {
		if move.Number == moveNumber && move.Source == v.set.Index && move.Phase == topology.MoveImporting {
			return nil
		}
	}
	return errcode.SlotMoved
}
