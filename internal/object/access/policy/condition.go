package policy

import (
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// comparison is what an operator does, apart from its negation.
type comparison uint8

const (
	compareText comparison = iota
	compareWildcards
	compareBoolean
	compareNetwork
	compareAbsence
	compareNumber
	compareDate
)

type operator struct {
	comparison comparison
	isNegated  bool
	// orders has the results of compareNumber or compareDate that match.
	orders orderSet
}

var operators = map[string]operator{
	"StringEquals": {comparison: compareText}, "StringNotEquals": {comparison: compareText, isNegated: true},
	"StringLike": {comparison: compareWildcards}, "StringNotLike": {comparison: compareWildcards, isNegated: true},
	// IAM gives both pairs wildcards.
	"ArnEquals": {comparison: compareWildcards}, "ArnNotEquals": {comparison: compareWildcards, isNegated: true},
	"ArnLike": {comparison: compareWildcards}, "ArnNotLike": {comparison: compareWildcards, isNegated: true},
	"IpAddress": {comparison: compareNetwork}, "NotIpAddress": {comparison: compareNetwork, isNegated: true},
	"Bool": {comparison: compareBoolean},
	"Null": {comparison: compareAbsence},

	"NumericEquals": {comparison: compareNumber, orders: equal}, "NumericNotEquals": {comparison: compareNumber, orders: equal, isNegated: true},
	"NumericLessThan": {comparison: compareNumber, orders: less}, "NumericLessThanEquals": {comparison: compareNumber, orders: less | equal},
	"NumericGreaterThan": {comparison: compareNumber, orders: greater}, "NumericGreaterThanEquals": {comparison: compareNumber, orders: greater | equal},
	"DateEquals": {comparison: compareDate, orders: equal}, "DateNotEquals": {comparison: compareDate, orders: equal, isNegated: true},
	"DateLessThan": {comparison: compareDate, orders: less}, "DateLessThanEquals": {comparison: compareDate, orders: less | equal},
	"DateGreaterThan": {comparison: compareDate, orders: greater}, "DateGreaterThanEquals": {comparison: compareDate, orders: greater | equal},
}

// conditionKey is a value of a request that a condition can test.
type conditionKey struct {
	// comparison is neither compareWildcards nor compareAbsence.
	comparison comparison
	// getText returns "" for an absent key. It is nil for compareNetwork, whose only key is Context.SourceIP.
	getText func(*Request) string
	// getNumber replaces getText for compareNumber, and for compareDate with Unix milliseconds.
	getNumber func(*Request) (number float64, isPresent bool)
	// isOfObjectLock means that the value is in Context.ObjectLock.
	isOfObjectLock bool
	// isInContext means that the value is in Request.Context.
	isInContext bool
	// isListingParameter means that the key applies only to listingActions, for which "" is an ordinary value.
	isListingParameter bool
}

func newContextKey(comparison comparison, getText func(*Request) string) *conditionKey {
	return &conditionKey{comparison: comparison, getText: getText, isInContext: true}
}

var (
	sourceIPKey        = newContextKey(compareNetwork, nil)
	secureTransportKey = newContextKey(compareBoolean, func(r *Request) string { return strconv.FormatBool(r.Context.IsSecure) })
	prefixKey          = &conditionKey{getText: func(r *Request) string { return r.Prefix }, isListingParameter: true}
	principalARNKey    = &conditionKey{getText: func(r *Request) string {
		if r.Principal.RoleName != "" {
			return FormatRoleARN(r.Principal.RoleName)
		}
		return r.Principal.FormatARN()
	}}

	// storageKeys are those of identity and bucket policies, by their lowercase names.
	storageKeys = map[string]*conditionKey{
		"aws:sourceip":        sourceIPKey,
		"aws:securetransport": secureTransportKey,
		"aws:principalarn":    principalARNKey,
		"s3:prefix":           prefixKey,
		"s3:delimiter":        {getText: func(r *Request) string { return r.Delimiter }, isListingParameter: true},
		"s3:if-match":         newContextKey(compareText, func(r *Request) string { return r.Context.IfMatch }),
		"s3:if-none-match":    newContextKey(compareText, func(r *Request) string { return r.Context.IfNoneMatch }),
		"s3:objectcreationoperation": newContextKey(compareBoolean, func(r *Request) string {
			if r.Action != PutObject {
				return ""
			}
			return strconv.FormatBool(!r.Context.IsUploadStep)
		}),
		"s3:object-lock-mode":                     lockModeKey,
		"s3:object-lock-legal-hold":               legalHoldKey,
		"s3:object-lock-retain-until-date":        retainUntilKey,
		"s3:object-lock-remaining-retention-days": remainingDaysKey,
	}
)

type condition struct {
	operator
	key *conditionKey
	// holdsIfAbsent is the result for a request without the key.
	holdsIfAbsent bool
	values        []string
	networks      []netip.Prefix
	numbers       []float64
}

func (s *statement) matchesConditions(request *Request) bool {
	for index := range s.conditions {
		c := &s.conditions[index]
		holds := !s.isDeny
		if !c.key.isInContext || request.Context != nil && (!c.key.isOfObjectLock || !request.Context.InheritsObjectLock) {
			holds = c.evaluate(request)
		}
		if !holds {
			return false
		}
	}
	return true
}

func (c *condition) evaluate(request *Request) bool {
	var text string
	var number float64
	var isPresent bool
	switch {
	case c.key.comparison == compareNetwork:
		isPresent = request.Context.SourceIP.IsValid()
	case c.key.getNumber != nil:
		number, isPresent = c.key.getNumber(request)
	default:
		text = c.key.getText(request)
		isPresent = text != ""
	}
	switch {
	case c.comparison == compareAbsence:
		return slices.Contains(c.values, strconv.FormatBool(!isPresent))
	case !isPresent && (c.holdsIfAbsent && !c.isNegated || !c.key.isListingParameter):
		return c.holdsIfAbsent
	case c.comparison == compareNetwork:
		return c.isNegated != slices.ContainsFunc(c.networks, func(network netip.Prefix) bool { return network.Contains(request.Context.SourceIP) })
	case c.orders != 0:
		return c.isNegated != slices.ContainsFunc(c.numbers, func(limit float64) bool { return c.orders.matches(number, limit) })
	case c.comparison == compareWildcards:
		return c.isNegated != slices.ContainsFunc(c.values, func(pattern string) bool { return matchWildcards(pattern, text) })
	default:
		return c.isNegated != slices.Contains(c.values, text)
	}
}

// conditionSyntax maps an operator and a key to values.
type conditionSyntax map[string]map[string]oneOrMore[conditionValue]

// conditionValue is a JSON string, number or boolean.
type conditionValue string

func (v *conditionValue) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	if kind := decoder.PeekKind(); kind == 't' || kind == 'f' || kind == '0' {
		literal, err := decoder.ReadValue()
		*v = conditionValue(literal)
		return err
	}
	return json.UnmarshalDecode(decoder, (*string)(v))
}

// compile takes a function that returns nil for an unsupported key.
func (s conditionSyntax) compile(findKey func(lowercaseName string) *conditionKey) (conditions []condition, err error) {
	for _, operatorName := range slices.Sorted(maps.Keys(s)) {
		for _, keyName := range slices.Sorted(maps.Keys(s[operatorName])) {
			compiled, err := compileCondition(operatorName, findKey(strings.ToLower(keyName)), s[operatorName][keyName])
			if err != nil {
				return nil, fmt.Errorf("condition %s on %q is not supported: %w", operatorName, keyName, err)
			}
			conditions = append(conditions, compiled)
		}
	}
	if s != nil && len(conditions) == 0 {
		return nil, errors.New("has an empty Condition")
	}
	return conditions, nil
}

func compileCondition(operatorName string, key *conditionKey, values []conditionValue) (c condition, err error) {
	baseName, hasIfExists := strings.CutSuffix(operatorName, "IfExists")
	selected, isKnown := operators[baseName]
	c = condition{operator: selected, key: key, holdsIfAbsent: hasIfExists || selected.isNegated}
	switch {
	case !isKnown || hasIfExists && c.comparison == compareAbsence:
		return c, fmt.Errorf("expected one of the operators %v", slices.Sorted(maps.Keys(operators)))
	case key == nil:
		return c, errors.New("this kind of policy has no such key")
	case c.comparison != compareAbsence && c.comparison != key.comparison && (c.comparison != compareWildcards || key.comparison != compareText):
		return c, errors.New("the operator does not apply to the type of that key")
	case len(values) == 0:
		return c, errors.New("expected a key with a value")
	}
	for _, value := range values {
		if err := c.addValue(string(value)); err != nil {
			return c, fmt.Errorf("value %q: %w", value, err)
		}
	}
	return c, nil
}

func (c *condition) addValue(value string) error {
	switch c.comparison {
	case compareNetwork:
		network, err := parseNetwork(value)
		c.networks = append(c.networks, network)
		return err
	case compareNumber, compareDate:
		number, err := parseOrderedValue(c.comparison, value)
		c.numbers = append(c.numbers, number)
		return err
	case compareBoolean, compareAbsence:
		if value = strings.ToLower(value); value != "true" && value != "false" {
			return errors.New("expected true or false")
		}
	}
	c.values = append(c.values, value)
	return refuseVariables(value)
}

func parseNetwork(text string) (network netip.Prefix, err error) {
	if address, addressErr := netip.ParseAddr(text); addressErr == nil {
		network, err = address.Prefix(address.BitLen())
	} else {
		network, err = netip.ParsePrefix(text)
	}
	// A client's address is never in the mapped form, so such a network would match nothing.
	if err != nil || network.Addr().Is4In6() {
		return network, errors.New("expected an IP address or a network such as 10.0.0.0/24")
	}
	return network.Masked(), nil
}
