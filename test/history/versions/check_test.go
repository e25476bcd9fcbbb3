package versions

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// parseHistory reads lines of the form "CALL RETURN KIND ID:ETAG... [OUTCOME] [OPTION...]", with times in seconds.
// The first entry of a listing is the latest. A change has a Deadline of 5 s after its call.
func parseHistory(t *testing.T, text string) (operations []Operation, changes []ModeChange) {
	for line := range strings.SplitSeq(text, ";") {
		fields := strings.Fields(line)
		var call, end int
		_, err := fmt.Sscan(line, &call, &end)
		require.NoError(t, err)
		op := Operation{Kind: Kind(fields[2]), Outcome: Succeeded, Call: time.Duration(call) * time.Second, Return: time.Duration(end) * time.Second, Finality: Never}
		op.Deadline = op.Call + 5*time.Second
		for _, field := range fields[3:] {
			name, value, _ := strings.Cut(field, "=")
			switch id, etag, isVersion := strings.Cut(field, ":"); {
			case isVersion && op.Kind == List:
				op.Entries = append(op.Entries, Entry{Version{id, etag}, len(op.Entries) == 0})
			case isVersion:
				op.Version = Version{id, etag}
			case name == "ifMatch":
				op.IfMatch = value
			case name == "tag":
				op.Tag, op.HasTag = value, op.Kind == ReadVersion
			case name == "upload":
				op.Upload = value
			case name == "keepsCurrent":
				op.KeepsCurrent = true
			case name == string(Governance), name == string(Compliance):
				until, err := time.ParseDuration(value + "s")
				require.NoError(t, err)
				op.Protection.Retention = Retention{RetentionMode(name), until}
			case name == "hold":
				op.Protection.HasLegalHold = true
			case name == "bypass":
				op.BypassesGovernance = true
			case name == "final":
				op.Finality = op.Return + 15*time.Second
			default:
				op.Outcome = Outcome(field)
			}
		}
		if mode := Mode(op.Kind); mode == Enabled || mode == Suspended {
			changes = append(changes, ModeChange{mode, op.Call, op.Return, true})
		} else {
			operations = append(operations, op)
		}
	}
	return operations, changes
}

func TestCheckClassifiesHistories(t *testing.T) {
	const two = "0 0 enabled; 1 2 write 1:a; 3 4 write 2:b; "
	for name, c := range map[string]struct{ history, expected string }{
		"two versions":                {two + "5 6 readVersion 1:a; 7 8 list 2:b 1:a", ""},
		"lost version":                {two + "7 8 list 2:b", "is lost"},
		"temporarily lost version":    {two + "5 6 readVersion 1: notFound; 7 8 list 2:b 1:a", "is lost"},
		"wrong content":               {two + "5 6 readVersion 1:b; 7 8 list 2:b 1:a", "has etag"},
		"duplicated version":          {two + "7 8 list 3:b 2:b 1:a", "linearizability"},
		"invented marker":             {two + "7 8 list 3: 2:b 1:a", "linearizability"},
		"marker without an answer":    {two + "5 6 write : unknown; 7 8 list 3: 2:b 1:a", ""},
		"two markers of one deletion": {two + "5 6 write : unknown; 7 8 list 4: 3: 2:b 1:a", "linearizability"},
		"misordered listing":          {two + "7 8 list 1:a 2:b", "follows the older"},
		"shared ID":                   {two + "5 6 write 2:b; 7 8 list 2:b 1:a", "two writes"},
		"order against real time":     {"0 0 enabled; 1 2 write 2:a; 3 4 write 1:b; 7 8 list 2:a 1:b", "linearizability"},
		"order against a read":        {"0 0 enabled; 1 6 write 2:a; 1 6 write 1:b; 2 3 readCurrent 2:a; 4 5 readCurrent 1:b; 7 8 list 2:a 1:b", "linearizability"},
		"stale read":                  {two + "5 6 readETag :a; 7 8 list 2:b 1:a", "linearizability"},
		"removal of the current one":  {two + "5 6 remove 2:; 7 8 readCurrent 1:a; 9 9 list 1:a", ""},
		"removal hides the older one": {two + "5 6 remove 2:; 7 8 readCurrent :; 9 9 list 1:a", "linearizability"},
		"returning version":           {two + "5 6 remove 1:; 7 8 list 2:b 1:a", "has returned"},
		"removal without an answer":   {two + "5 6 remove 2: unknown; 7 8 readCurrent 1:a; 9 9 list 1:a", ""},
		"reverted removal":            {two + "5 6 remove 2: unknown; 7 8 readCurrent 1:a; 9 9 list 2:b 1:a", "linearizability"},
		"expired current version":     {two + "5 6 remove 2: keepsCurrent; 9 9 list 1:a", "linearizability"},
		"ignored condition":           {two + "5 6 write 3:c ifMatch=a; 7 8 list 3:c 2:b 1:a", "linearizability"},
		"wrongly failed condition":    {two + "5 6 write :c ifMatch=b preconditionFailed; 7 8 list 2:b 1:a", "linearizability"},
		"null write while enabled":    {two + "5 6 write null:c; 7 8 list null:c 2:b 1:a", "versioning=suspended"},
		"object from before enabling": {"1 2 write :a; 3 4 enabled; 5 6 write 1:b; 7 8 list 1:b null:a", ""},
		"lost object":                 {"1 2 write :a; 3 4 enabled; 5 6 write 1:b; 7 8 list 1:b", "linearizability"},
		"returning overwritten one":   {"1 2 write :a; 3 6 enabled; 4 5 write :c; 7 8 write 1:b; 9 9 list 1:b null:a", "linearizability"},
		"two null versions":           {two + "5 5 suspended; 6 6 write null:c; 7 7 write null:d; 8 9 list null:d null:c 2:b 1:a", "is repeated"},
		"misplaced null version":      {two + "5 5 suspended; 6 7 write null:c; 8 9 list 2:b null:c 1:a", "linearizability"},
		"covered null marker":         {"1 1 write :a; 2 2 suspended; 3 3 write : unknown; 4 4 enabled; 5 5 write 1:b; 20 20 list 1:b null:", ""},
		"outdated tag":                {two + "5 5 setTag 1:a tag=x; 6 6 setTag 1:a tag=y; 7 7 readVersion 1:a tag=x; 8 9 list 2:b 1:a", "outdated tag"},
		"repeated completion":         {"0 0 enabled; 1 2 write :a upload=u unknown; 3 4 write 1:a upload=u; 5 6 list 1:a", ""},
		"completion applied twice":    {"0 0 enabled; 1 2 write :a upload=u unknown; 3 4 write 2:a upload=u; 5 6 list 2:a 1:a", "linearizability"},
		"late write":                  {"0 0 enabled; 1 2 write :a unknown; 7 8 write 1:b; 9 9 list 2:a 1:b", "reordering"},
		"late write after a removal":  {two + "5 6 write :c unknown; 11 12 remove 2:; 13 13 readCurrent 1:a; 14 14 list 3:c 1:a", "reordering"},
		"late removal of null":        {"0 0 suspended; 1 2 remove null: unknown; 7 8 write null:a; 9 9 list", "reordering"},
		"write after its finality":    {two + "5 6 write :c unknown final; 22 22 list 2:b 1:a; 23 23 list 3:c 2:b 1:a", "finality"},
		"write before its finality":   {two + "5 6 write :c unknown final; 20 20 list 2:b 1:a; 23 23 list 3:c 2:b 1:a", ""},
		"removal after its finality":  {two + "5 6 remove 1: unknown final; 22 22 readVersion 1:a; 23 23 list 2:b", "finality"},
		"no last listing":             {two + "5 6 readVersion 1:a", "checker"},
	} {
		err := Check(parseHistory(t, c.history))
		if c.expected == "" {
			assert.NoError(t, err, name)
		} else {
			assert.ErrorContains(t, err, c.expected, name)
		}
	}
}

// referenceKey is a sequential implementation that shares no code with the checker.
type referenceKey struct {
	versions []Version // newest first
	knownIDs []string
	mode     Mode
}

func (k *referenceKey) removeVersion(id string) {
	k.versions = slices.DeleteFunc(k.versions, func(v Version) bool { return v.ID == id })
}

func (k *referenceKey) applyOperation(op *Operation, sequence int) {
	var current Version
	if len(k.versions) > 0 {
		current = k.versions[0]
	}
	switch op.Kind {
	case Write:
		if op.IfMatch != "" && op.IfMatch != current.ETag || op.IfAbsent && current.ETag != "" {
			op.Outcome = PreconditionFailed
			return
		}
		op.ID = map[Mode]string{Enabled: fmt.Sprintf("%08d", sequence), Suspended: NullID}[k.mode]
		k.removeVersion(cmp.Or(op.ID, NullID))
		if k.mode != Off || op.ETag != "" {
			k.versions = slices.Insert(k.versions, 0, Version{cmp.Or(op.ID, NullID), op.ETag})
		}
	case Remove:
		k.removeVersion(op.ID)
	case ReadCurrent:
		op.Version = current
	case ReadVersion:
		op.Outcome = NotFound
		if index := slices.IndexFunc(k.versions, func(v Version) bool { return v.ID == op.ID }); index >= 0 {
			op.Version, op.Outcome = k.versions[index], Succeeded
		}
	default:
		for index, version := range k.versions {
			op.Entries = append(op.Entries, Entry{version, index == 0})
		}
	}
}

// generateHistory applies one operation every 10 ms, and widens its interval so that about 8 overlap.
func generateHistory(random *rand.Rand, count int) (operations []Operation, changes []ModeChange) {
	const period, maxWidth = 10 * time.Millisecond, 80 * time.Millisecond
	key := &referenceKey{mode: Off, knownIDs: []string{NullID}}
	for sequence := range count {
		now := time.Second + time.Duration(sequence)*period
		op := Operation{Outcome: Succeeded, Call: now - time.Duration(random.Int64N(int64(maxWidth))), Return: now + time.Duration(random.Int64N(int64(maxWidth)))}
		op.Deadline, op.Finality = op.Return+time.Second, []time.Duration{Never, op.Return + 2*time.Second}[random.IntN(2)]
		if random.IntN(100) == 0 {
			key.mode = []Mode{Enabled, Enabled, Suspended}[random.IntN(3)]
			changes = append(changes, ModeChange{key.mode, op.Call, op.Return, true})
			continue
		}
		op.Kind = []Kind{Write, Write, Write, Remove, Remove, ReadCurrent, ReadVersion, List}[random.IntN(8)]
		// A client knows only the results that it has received.
		if len(operations) > 20 {
			if earlier := operations[len(operations)-17-random.IntN(4)]; earlier.Outcome == Succeeded && earlier.ID != "" {
				key.knownIDs = append(key.knownIDs, earlier.ID)
			}
		}
		switch recentID := key.knownIDs[max(0, len(key.knownIDs)-1-random.IntN(6))]; op.Kind {
		case Write:
			op.ETag = []string{"", fmt.Sprint("etag", sequence), fmt.Sprint("etag", sequence)}[random.IntN(3)]
			if op.IfAbsent = op.ETag != "" && random.IntN(8) == 0; !op.IfAbsent && len(key.versions) > 0 && random.IntN(4) == 0 {
				op.IfMatch = key.versions[random.IntN(min(2, len(key.versions)))].ETag
			}
		case Remove, ReadVersion:
			op.ID = recentID
		default:
		}
		isUnanswered := (op.Kind == Write || op.Kind == Remove) && random.IntN(8) == 0
		requestedID := op.ID
		if !isUnanswered || random.IntN(2) == 0 {
			key.applyOperation(&op, sequence)
		}
		if isUnanswered {
			op.ID, op.Outcome = requestedID, Unknown
		}
		operations = append(operations, op)
	}
	last := Operation{Kind: List, Outcome: Succeeded, Call: time.Hour, Return: time.Hour}
	key.applyOperation(&last, count)
	return append(operations, last), changes
}

func TestCheckAcceptsHistoriesOfASequentialKeyUnlessAVersionIsLost(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, seed))
		operations, changes := generateHistory(random, 400)
		require.NoError(t, Check(operations, changes), "seed=%d", seed)

		last := &operations[len(operations)-1]
		lostIndex := slices.IndexFunc(last.Entries, func(entry Entry) bool {
			hasKind := func(kind Kind) bool {
				return slices.ContainsFunc(operations, func(op Operation) bool { return op.Kind == kind && op.ID == entry.ID })
			}
			return entry.hasUniqueID() && hasKind(Write) && !hasKind(Remove) && !entry.IsLatest
		})
		if lostIndex >= 0 {
			last.Entries = slices.Delete(last.Entries, lostIndex, lostIndex+1)
			require.ErrorContains(t, Check(operations, changes), "is lost", "seed=%d", seed)
		}
	}
}
