package outbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"skerry/internal/format/recordname"
	"skerry/internal/kv/client"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/object/event"
	"skerry/internal/object/internal/recordio"
)

// change is what one write does, or would do, to one version.
type change struct {
	event.Event
	// outcome is protocol.Unknown until the write has ended.
	outcome protocol.Outcome
}

// selection is a change that a rule selects.
type selection struct {
	change *change
	rule   *event.Rule
}

func (s selection) encode() []byte {
	e := s.change.Event
	e.RuleID, e.Target = s.rule.ID, s.rule.Target
	return e.Append(make([]byte, 0, s.estimateSize()))
}

func (s selection) estimateSize() int {
	const typicalOtherBytes = 256
	return len(s.change.Key) + len(s.rule.ID) + len(s.change.Principal) + typicalOtherBytes
}

// publication is the part of a request's selections that has one intent.
type publication struct {
	selections []selection
	intentID   uint64
	laneIndex  int
}

// Writer is a client.ClientWrite that causes events.
type Writer struct {
	outbox      *Outbox
	clientWrite *client.ClientWrite
	size        int64
}

// NewWriter returns the Writer of an object with size bytes, or of a deletion.
func (o *Outbox) NewWriter(clientWrite *client.ClientWrite, size int64) Writer {
	return Writer{outbox: o, clientWrite: clientWrite, size: size}
}

// Write is client.ClientWrite.Write. If a rule selects the write, it succeeds only once the event is durable. write.Result must be set.
func (w Writer) Write(ctx context.Context, key record.Key, write record.Write) (modTime time.Time, err error) {
	o, clientWrite := w.outbox, w.clientWrite
	name, _ := recordname.Parse(key.Name)
	origin, rules, err := o.findRules(ctx, name.Bucket)
	if err != nil {
		return modTime, err
	}
	if len(rules) == 0 || name.Kind != recordname.KindObject || write.KeepModTime {
		return clientWrite.Write(ctx, key, write)
	}
	changes := []change{o.describeWrite(origin, name, &write)}
	changes[0].Size = w.size
	for index, removal := range write.Removals {
		changes = append(changes[:index], changes[0])
		changes[index].VersionID = record.Version{ID: removal.ID, IsNull: removal.IsNull || removal.ID == record.NullVersionID}.FormatID()
	}
	// Nobody repeats an expiry, and the repetition of these writes fails, or costs a long upload.
	isExpiry := origin.GetEventType() == event.Expire
	needsDurableIntent := isExpiry || write.HasExtents || write.Condition.IfNoneMatch != ""
	publications, err := o.openIntents(ctx, rules, changes, needsDurableIntent)
	if err != nil {
		return modTime, err
	}
	modTime, err = clientWrite.Write(ctx, key, write)
	for index := range changes {
		c := &changes[index]
		switch c.setOutcome(classifyError(err), clientWrite); {
		case err != nil:
		case len(write.Removals) == 0:
			c.Time, c.VersionID = modTime, write.Result.Version.FormatID()
		case write.Result.Outcomes[index] == record.RemovalRefused, isExpiry && write.Result.Outcomes[index] == record.NotRemoved:
			c.outcome = protocol.NotApplied
		case isExpiry && len(changes) > 1 && write.Result.Outcomes[index] == record.RemovalUnreported:
			c.outcome = protocol.Unknown // Only the removals of an expiry have conditions, and at least one has met them.
		}
	}
	if len(publications) > 0 && errors.Is(err, record.ErrOverwritten) {
		err = record.ErrPreconditionFailed // The caller would acknowledge a write that has no event.
	}
	return modTime, cmp.Or(err, o.closeIntents(ctx, publications, err == nil))
}

// WriteBundle is client.Client.WriteBundle for deletions in bucket, with the events of Writer.Write.
func (o *Outbox) WriteBundle(ctx context.Context, bucket string, writes []*client.ClientWrite, write record.Write) ([]client.BundleResult, error) {
	origin, rules, err := o.findRules(ctx, bucket)
	if err != nil {
		return nil, err
	}
	if len(rules) == 0 {
		return o.options.Records.WriteBundle(ctx, writes, write), nil
	}
	changes := make([]change, len(writes))
	for index, clientWrite := range writes {
		name, _ := recordname.Parse(clientWrite.Key.Name)
		changes[index] = o.describeWrite(origin, name, &write)
	}
	publications, err := o.openIntents(ctx, rules, changes, false)
	if err != nil {
		return nil, err
	}
	results := o.options.Records.WriteBundle(ctx, writes, write)
	hasApplied := false
	for index, result := range results {
		hasApplied = hasApplied || result.Outcome == protocol.Applied
		changes[index].setOutcome(result.Outcome, writes[index])
	}
	if err := o.closeIntents(ctx, publications, hasApplied); err != nil {
		for index := range results {
			results[index] = client.BundleResult{Outcome: protocol.Unknown, Err: err}
		}
	}
	return results, nil
}

// PublishEarlierWrite stores the event of an object that an earlier attempt of the request has created. That attempt may have failed before it did.
func (o *Outbox) PublishEarlierWrite(ctx context.Context, created event.Event) error {
	origin, rules, err := o.findRules(ctx, created.Bucket)
	if len(rules) == 0 {
		return err
	}
	created.Type, created.Requester = origin.GetEventType(), origin.GetRequester()
	changes := []change{{Event: created, outcome: protocol.Applied}}
	publications := selectChanges(rules, changes)
	if len(publications) == 0 {
		return nil
	}
	// An object that has been replaced since keeps the lowest sequencer.
	existing, err := o.options.ResolveIntent(ctx, created)
	if err != nil {
		return err
	}
	for _, e := range existing {
		if e.VersionID == created.VersionID {
			changes[0].Sequencer = e.Sequencer
		}
	}
	return o.closeIntents(ctx, publications, true)
}

// findRules returns no rules for a write without an event.Origin.
func (o *Outbox) findRules(ctx context.Context, bucket string) (event.Origin, event.Rules, error) {
	origin := event.FindOrigin(ctx)
	if origin == nil {
		return nil, nil, nil
	}
	rules, err := o.options.GetRules(ctx, bucket)
	return origin, rules, err
}

func (o *Outbox) describeWrite(origin event.Origin, name recordname.Name, write *record.Write) change {
	e := event.Event{
		Type: origin.GetEventType(), Time: o.getKeyTime(name.Bucket, name.Key), Bucket: name.Bucket, Key: name.Key, ETag: write.ETag, Requester: origin.GetRequester(),
	}
	addsMarker := write.Delete && !write.MayDeleteRecord()
	switch {
	case e.Type == event.Expire && addsMarker:
		e.Type = event.ExpireMarker
	case addsMarker:
		e.Type = event.DeleteMarker
	case e.Type != event.Expire && write.MayDeleteRecord():
		e.Type = event.Delete
	}
	return change{Event: e, outcome: protocol.Unknown}
}

func (o *Outbox) getKeyTime(bucket, key string) time.Time {
	return o.options.Records.GetSetTime(o.options.Sets.Layout.Current().LocateSet(bucket, key))
}

func (c *change) setOutcome(outcome protocol.Outcome, write *client.ClientWrite) {
	c.outcome, c.Sequencer = outcome, event.Sequencer(write.GetOrder())
}

// classifyError follows the contract of client.Client.Write.
func classifyError(err error) protocol.Outcome {
	isUnavailable := errors.Is(err, record.ErrUnavailable) && !errors.Is(err, record.ErrTooLate)
	switch {
	case err == nil:
		return protocol.Applied
	case isUnavailable || errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded):
		return protocol.Unknown
	}
	return protocol.NotApplied
}

func selectChanges(rules event.Rules, changes []change) (publications []publication) {
	var selections []selection
	for index := range changes {
		for ruleIndex := range rules {
			if c, rule := &changes[index], &rules[ruleIndex]; rule.Selects(c.Type, c.Key) {
				selections = append(selections, selection{change: c, rule: rule})
			}
		}
	}
	for _, chunk := range splitBySize(selections, selection.estimateSize) {
		publications = append(publications, publication{selections: chunk, laneIndex: anyLane})
	}
	return publications
}

// openIntents returns once another server knows of the selected changes, or with isDurable once they are committed.
func (o *Outbox) openIntents(ctx context.Context, rules event.Rules, changes []change, isDurable bool) ([]publication, error) {
	publications := selectChanges(rules, changes)
	return publications, runForEach(publications, func(p *publication) (err error) {
		p.intentID = rand.Uint64() | 1
		s := submission{intentID: p.intentID, waitsForCommit: isDurable}
		for _, selected := range p.selections {
			s.intent = append(s.intent, selected.encode())
		}
		p.laneIndex, err = o.submit(ctx, anyLane, &s)
		return err
	})
}

// closeIntents replaces each intent by the outcomes of its changes. It waits only if hasApplied, and then also after ctx has ended.
func (o *Outbox) closeIntents(ctx context.Context, publications []publication, hasApplied bool) error {
	err := runForEach(publications, func(p *publication) (err error) {
		s := submission{intentID: p.intentID, waitsForCommit: true}
		for _, selected := range p.selections {
			switch selected.change.outcome {
			case protocol.Applied:
				s.entries = append(s.entries, entry{queue: selected.rule.Target, encoded: selected.encode()})
			case protocol.Unknown:
				s.entries = append(s.entries, entry{queue: intentQueue, encoded: selected.encode()})
			case protocol.NotApplied:
			}
		}
		switch {
		case len(s.entries) == 0:
			o.closeIntent(p.laneIndex, p.intentID)
		case hasApplied:
			_, err = o.submit(context.WithoutCancel(ctx), p.laneIndex, &s)
		default:
			// The cause of the unknown outcome may be the failure of the server that has the intent. Otherwise that intent suffices.
			o.runTask(func() { _, _ = o.submit(o.lifetime, p.laneIndex, &s) })
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("the write has applied, but its event may be missing: %w", err)
	}
	return nil
}

func runForEach(publications []publication, run func(*publication) error) error {
	if len(publications) == 1 {
		return run(&publications[0])
	}
	return cmp.Or(recordio.RunConcurrently(len(publications), func(index int) error { return run(&publications[index]) })...)
}
