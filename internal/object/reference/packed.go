package reference

import (
	"bytes"
	"context"
	"fmt"
	"io"

	"skerry/internal/extent"
	extentclient "skerry/internal/extent/client"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
	"skerry/internal/object/internal/recordio"
)

// ReadContent writes the bytes of stored, which has an extent map and is a version of the record recordName, to output.
func (w *Writer) ReadContent(ctx context.Context, recordName string, stored *codec.ObjectRecord, output io.Writer) error {
	if err := stored.CheckExtentSizes(); err != nil {
		return err
	}
	if packed := stored.FindPackRange(); packed != nil {
		return w.extents.Read(ctx, packed.Pack.Set, []extent.Extent{packed.Pack}, packed.Offset, packed.Length, output)
	}
	extents, err := stored.ListExtents()
	if err != nil {
		return err
	}
	name, _ := recordname.Parse(recordName)
	return w.extents.Read(ctx, w.layout.Current().LocateInitialSet(name.Bucket, name.Key), extents, 0, stored.Size, output)
}

// commitUnpacked is CommitExtents for a packed object, with a copy of its bytes in extents of its own.
func (w *Writer) commitUnpacked(ctx context.Context, target Target, stored *codec.ObjectRecord) error {
	content := bytes.NewBuffer(make([]byte, 0, stored.Size))
	if err := w.ReadContent(ctx, target.Key.Name, stored, content); err != nil {
		return fmt.Errorf("unpack record %q: %w", target.Key.Name, err)
	}
	target.Key.Set = w.LocateServingSet(target)
	request := extentclient.WriteRequest{Set: target.Key.Set, DataID: extent.NewDataID(), Parent: []byte(target.Key.Name), Body: content, Size: stored.Size}
	if stored.PartCount > 0 {
		request.DataID = stored.UploadDataID // The takeover of a completion finds the version by it.
	}
	defer w.extents.Protect(request.Set, request.DataID)()
	extents, err := w.extents.Write(ctx, request)
	if err != nil {
		return err
	}
	return w.CommitExtents(ctx, target, stored, extents)
}

// unpackVersion gives stored, a packed version of the record objectName, its own extents. It returns recordio.ErrConflict if that has changed.
func (t *Tracker) unpackVersion(ctx context.Context, objectName string, stored *codec.ObjectRecord) error {
	target := t.describeRecord(objectName)
	target.Condition = stored.RequireUnchanged()
	return recordio.ConvertToConflict(t.writer.commitUnpacked(ctx, target, stored))
}

// ReadMember returns the version that member names. The result has no extent map if that is absent or inline.
func (t *Tracker) ReadMember(ctx context.Context, member codec.PackMember) (codec.ObjectRecord, error) {
	target := t.describeRecord(member.ObjectName)
	value, err := t.records.GetVersion(ctx, target.Key, member.VersionID, false)
	if err == nil && codec.NeedsData(value) {
		value, err = t.records.GetVersion(ctx, target.Key, member.VersionID, true)
	}
	stored, _, err := decodeExtents(value, err)
	return stored, err
}

// SwapMember replaces the extent map of member by packed, if it is still that of source. confirmPack is the
// Confirm step of the write. Clients see no change.
func (t *Tracker) SwapMember(
	ctx context.Context, member codec.PackMember, source codec.ObjectRecord, packed codec.PackRange, confirmPack func(context.Context) error,
) (isSwapped bool, err error) {
	parsed, err := source.ParseExtentMap()
	if err != nil {
		return false, err
	}
	stored := source
	err = recordio.RetryOnConflict(ctx, func() error {
		target := t.describeRecord(member.ObjectName)
		target.Condition = stored.RequireUnchanged()
		stored.Content = parsed.ReplaceWithPackRange(packed)
		_, err := t.writer.WriteObject(ctx, target, &stored, func(ctx context.Context) error {
			if t.writer.LocateServingSet(target) != packed.Pack.Set {
				return ErrForeignExtents
			}
			return confirmPack(ctx)
		})
		if isSwapped = err == nil; !recordio.IsConditionFailure(err) {
			return err
		}
		// A recovery or new tags change the revision and keep the extents. Equal extent maps have equal bytes.
		if stored, err = t.ReadMember(ctx, member); err != nil || !bytes.Equal(stored.Content, source.Content) {
			return err
		}
		return recordio.ErrConflict
	})
	return isSwapped, err
}

// ReleaseMember ends the reference of member to pack for good, by unpacking it if necessary. The confirmPack
// of every SwapMember into pack must fail by now. The rewrite then fences the swaps that passed it earlier, and supersedes
// those that failed on a few disks. Any other write keeps a reference only by replacing a version that has it.
func (t *Tracker) ReleaseMember(ctx context.Context, member codec.PackMember, pack recordname.PackRef) error {
	if _, _, err := decodeExtents(record.Value{}, t.RecoverRecord(ctx, t.describeRecord(member.ObjectName).Key)); err != nil {
		return err
	}
	return recordio.RetryOnConflict(ctx, func() error {
		stored, err := t.ReadMember(ctx, member)
		if packed := stored.FindPackRange(); err != nil || packed == nil || packed.GetRef() != pack {
			return err
		}
		return t.unpackVersion(ctx, member.ObjectName, &stored)
	})
}
