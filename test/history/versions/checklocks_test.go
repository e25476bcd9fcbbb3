package versions

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// checkLockedHistory takes the lines of parseHistory. One of the kind "lock" enables object lock, with its retention as the default.
func checkLockedHistory(t *testing.T, text string) error {
	parsed, changes := parseHistory(t, text)
	lock := BucketLock{ClockError: time.Second}
	var operations []Operation
	for _, op := range parsed {
		if op.Kind == "lock" {
			rule := DefaultRetention{Mode: op.Protection.Mode, Period: op.Protection.Until}
			lock.Changes = append(lock.Changes, Assignment[DefaultRetention]{rule, op.Call, op.Return, op.Outcome == Succeeded})
		} else {
			op.HasProtection = op.Kind == ReadVersion || op.Kind == ReadCurrent
			operations = append(operations, op)
		}
	}
	changes, err := lock.RestrictModes(changes)
	return cmp.Or(err, Check(operations, changes), CheckLocks(operations, lock))
}

func TestCheckLocksClassifiesHistories(t *testing.T) {
	const (
		start    = "0 0 enabled; 1 1 lock; "
		complies = start + "2 3 write 1:a compliance=20; "
		governed = start + "2 3 write 1:a governance=20; "
		held     = start + "2 3 write 1:a hold; "
		ruled    = start + "2 2 lock compliance=20; 3 4 write 1:a; "
		old      = "0 0 write :a; 1 1 enabled; 2 2 lock; 3 4 setLegalHold null:a hold; "
		kept     = "; 90 90 list 1:a"
		gone     = "; 90 90 list"
		wrong    = "locks: no order"
	)
	for name, c := range map[string]struct{ history, expected string }{
		"refused removal":                {complies + "5 6 remove 1: bypass locked" + kept, ""},
		"early removal":                  {complies + "5 18 remove 1: bypass" + gone, wrong},
		"removal within the clock error": {complies + "5 19 remove 1:" + gone, ""},
		"early removal without answer":   {complies + "5 6 remove 1: unknown; 10 11 readVersion 1: notFound" + gone, wrong},
		"delayed removal without answer": {complies + "5 6 remove 1: unknown; 21 22 readVersion 1: notFound" + gone, ""},
		"refusal without a protection":   {start + "2 3 write 1:a; 5 6 remove 1: locked" + kept, wrong},
		"bypassed governance":            {governed + "5 6 remove 1: bypass" + gone, ""},
		"ignored governance":             {governed + "5 6 remove 1:" + gone, wrong},
		"refused bypass":                 {governed + "5 6 remove 1: bypass locked" + kept, wrong},
		"ignored hold":                   {held + "5 6 remove 1: bypass" + gone, wrong},
		"released hold":                  {held + "5 8 remove 1:; 6 7 setLegalHold 1:a" + gone, ""},
		"late release":                   {held + "4 5 setLegalHold 1:a unknown; 10 11 setLegalHold 1:a hold; 12 13 readVersion 1:a" + kept, wrong},
		"prompt release":                 {held + "4 5 setLegalHold 1:a unknown; 8 11 setLegalHold 1:a hold; 12 13 readVersion 1:a" + kept, ""},
		"extension":                      {complies + "5 6 setRetention 1:a compliance=40; 7 8 readCurrent 1:a compliance=40" + kept, ""},
		"lost extension":                 {complies + "5 6 setRetention 1:a compliance=40; 30 31 remove 1:" + gone, wrong},
		"refused extension":              {complies + "5 6 setRetention 1:a compliance=40 locked" + kept, wrong},
		"shortening":                     {complies + "5 6 setRetention 1:a compliance=19 bypass" + kept, wrong},
		"shortening without answer":      {complies + "5 6 setRetention 1:a compliance=19 unknown; 7 8 readVersion 1:a compliance=19" + kept, wrong},
		"weaker mode":                    {complies + "5 6 setRetention 1:a governance=40 bypass" + kept, wrong},
		"new mode after the end":         {complies + "25 26 setRetention 1:a governance=40" + kept, ""},
		"bypassed shortening":            {governed + "5 6 setRetention 1:a bypass; 7 8 remove 1:" + gone, ""},
		"hold that drops the retention":  {governed + "5 6 setLegalHold 1:a hold; 7 8 readVersion 1:a hold" + kept, wrong},
		"inherited protection":           {held + "5 6 write 2:a; 7 8 readCurrent 2:a hold; 9 9 list 2:a 1:a", wrong},
		"write without an answer":        {start + "2 3 write :a hold unknown; 5 6 readCurrent 1:a" + kept, wrong},
		"default":                        {ruled + "5 6 readVersion 1:a compliance=23; 22 23 remove 1:" + gone, ""},
		"prolonged default":              {ruled + "5 6 setRetention 1:a compliance=40 locked; 45 46 remove 1:" + gone, ""},
		"short default":                  {ruled + "5 6 readVersion 1:a compliance=21" + kept, wrong},
		"ignored default":                {ruled + "5 6 remove 1:" + gone, wrong},
		"overlapping default":            {start + "2 3 lock compliance=20; 3 4 write 1:a; 5 6 remove 1:" + gone, ""},
		"retention instead of default":   {start + "2 2 lock compliance=20; 3 4 write 1:a governance=9; 5 6 readVersion 1:a governance=9" + kept, ""},
		"held null version":              {old + "5 6 remove null: locked; 9 9 list null:a", ""},
		"removed null version":           {old + "5 6 remove null:; 9 9 list", wrong},
		"suspension after the lock":      {old + "5 6 suspended; 9 9 list null:a", "was suspended"},
		"suspension during the lock":     {"0 0 enabled; 1 4 suspended; 2 3 lock; 5 6 write null:a; 9 9 list null:a", "versioning=suspended"},
	} {
		err := checkLockedHistory(t, c.history)
		if c.expected == "" {
			assert.NoError(t, err, name)
		} else {
			assert.ErrorContains(t, err, c.expected, name)
		}
	}
}
