package policy

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func evaluateUpload(t *testing.T, effect, condition string, context Context) Decision {
	request := Request{Principal: Principal{KeyID: "KEY"}, Action: PutObject, Bucket: "genomes", Key: "a", Context: &context}
	return parseBucketPolicy(t, effect, `"*"`, condition).Evaluate(request)
}

func TestConditionsOnObjectLock(t *testing.T) {
	until := time.Date(2030, 1, 31, 0, 0, 0, 0, time.UTC)
	lock := &ObjectLock{Mode: "COMPLIANCE", RetainUntil: until, RequestTime: until.AddDate(0, 0, -30).Add(time.Second), LegalHold: "ON"}
	const days, date = "s3:object-lock-remaining-retention-days", "s3:object-lock-retain-until-date"
	for _, test := range []struct {
		operator, key, values         string
		holdsIfPresent, holdsIfAbsent bool
	}{
		{"StringEquals", "s3:object-lock-mode", `"COMPLIANCE"`, true, false},
		{"StringNotEquals", "s3:object-lock-mode", `"COMPLIANCE"`, false, true},
		{"StringEquals", "s3:object-lock-legal-hold", `"OFF"`, false, false},
		{"StringLike", "s3:object-lock-legal-hold", `"O?"`, true, false},
		{"Null", days, `true`, false, true},
		{"NumericEquals", days, `[29, "30"]`, true, false},
		{"NumericNotEquals", days, `[29, 30]`, false, true},
		{"NumericLessThan", days, `30`, false, false},
		{"NumericLessThanIfExists", days, `30.5`, true, true},
		{"NumericLessThanEquals", days, `30`, true, false},
		{"NumericGreaterThan", days, `"30"`, false, false},
		{"NumericGreaterThan", days, `29`, true, false},
		{"NumericGreaterThanEquals", days, `30`, true, false},
		{"DateEquals", date, `"2030-01-31T01:00:00+01:00"`, true, false},
		{"DateEquals", date, fmt.Sprint(until.Unix()), true, false},
		{"DateNotEquals", date, `"2030-01-31"`, false, true},
		{"DateLessThan", date, `"2030-01-31T00:00:00.001Z"`, true, false},
		{"DateLessThanEquals", date, `"2030"`, false, false},
		{"DateGreaterThan", date, `"2030-01-31T00:00Z"`, false, false},
		{"DateGreaterThanEquals", date, `"2030-01"`, true, false},
	} {
		condition := fmt.Sprintf(`{%q: {%q: %s}}`, test.operator, test.key, test.values)
		assert.Equal(t, test.holdsIfPresent, evaluateUpload(t, "Allow", condition, Context{ObjectLock: lock}) == Allowed, condition)
		assert.Equal(t, test.holdsIfAbsent, evaluateUpload(t, "Deny", condition, Context{}) == Denied, condition)
		assert.Equal(t, Allowed, evaluateUpload(t, "Allow", condition, Context{InheritsObjectLock: true}), condition)
		assert.Equal(t, NotAllowed, evaluateUpload(t, "Deny", condition, Context{InheritsObjectLock: true}), condition)
	}
	assert.Equal(t, Denied, evaluateUpload(t, "Deny", `{"Bool": {"aws:SecureTransport": false}}`, Context{InheritsObjectLock: true}))
	assert.Equal(t, Denied, evaluateUpload(t, "Deny", `{"Null": {"`+date+`": true}}`, Context{ObjectLock: &ObjectLock{LegalHold: "ON"}}))
}

func TestMalformedConditionsOnObjectLockAreRefused(t *testing.T) {
	for condition, expected := range map[string]string{
		`{"NumericLessThan": {"s3:object-lock-remaining-retention-days": "NaN"}}`: "expected a number",
		`{"NumericLessThan": {"s3:object-lock-remaining-retention-days": "1d"}}`:  "expected a number",
		`{"DateLessThan": {"s3:object-lock-retain-until-date": "2030-13-01"}}`:    "expected a date",
		`{"NumericLessThan": {"s3:object-lock-retain-until-date": 5}}`:            "does not apply to the type",
		`{"StringEquals": {"s3:object-lock-remaining-retention-days": "5"}}`:      "does not apply to the type",
		`{"DateEquals": {"s3:object-lock-mode": "2030"}}`:                         "does not apply to the type",
	} {
		_, err := ParseBucketPolicy("genomes", formatBucketPolicy("Deny", `"*"`, condition))
		assert.ErrorContains(t, err, expected, condition)
	}
}
