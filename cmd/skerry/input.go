package main

import (
	"encoding"
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"github.com/prometheus/common/model"

	"skerry/internal/base/parse"
)

// An empty value usually comes from an unset shell variable. Taking it as "not given" would turn
// `key create --bucket "$BUCKET"` into a key for all buckets.
var errEmptyValue = errors.New("the value is empty")

// refuseAmbiguousInput applies checkValue to every flag and argument of every command.
func refuseAmbiguousInput(parser *kong.Kong) error {
	return kong.Visit(parser.Model, func(node kong.Visitable, next kong.Next) error {
		if value, isValue := node.(*kong.Value); isValue && !value.IsBool() && !isEnvironmentString(value) {
			value.Mapper = checkingMapper{decoder: value.Mapper}
		}
		return next(nil)
	})
}

// isEnvironmentString selects the flags that commandLine.Validate checks instead. The parser reads
// the variables of all commands, and one that the selected command ignores must not fail it.
func isEnvironmentString(value *kong.Value) bool {
	return len(value.Tag.Envs) > 0 && value.Target.Kind() == reflect.String
}

// Validate refuses the empty or conflicting environment variables that the selected command would use.
func (*commandLine) Validate(command *kong.Context) error {
	for _, flag := range command.Flags() {
		if isEnvironmentString(flag.Value) && flag.Set && isBlank(flag.Target.String()) {
			return fmt.Errorf("--%s or %s: %w", flag.Name, strings.Join(flag.Envs, " or "), errEmptyValue)
		}
	}
	if isSpecified(command, "SKERRY_CONFIG") && isSpecified(command, "SKERRY_ENDPOINT") {
		return errors.New("--config (SKERRY_CONFIG) and --endpoint (SKERRY_ENDPOINT) may name different clusters; set only one")
	}
	return nil
}

// isSpecified reports whether command has a flag with the environment variable, and either is given.
func isSpecified(command *kong.Context, variable string) bool {
	for _, flag := range command.Flags() {
		if slices.Contains(flag.Envs, variable) {
			isPassed := slices.ContainsFunc(command.Path, func(element *kong.Path) bool { return element.Flag == flag })
			return isPassed || os.Getenv(variable) != ""
		}
	}
	return false
}

// checkingMapper checks the text of a value before decoder converts it.
type checkingMapper struct {
	decoder kong.Mapper
}

func (m checkingMapper) Decode(ctx *kong.DecodeContext, target reflect.Value) error {
	for _, text := range peekValues(ctx) {
		if err := checkValue(text, target.Type()); err != nil {
			return err
		}
	}
	if target.Type() == reflect.TypeFor[time.Duration]() || target.Type() == reflect.TypeFor[*time.Duration]() {
		convertDays(ctx.Scan)
	}
	return m.decoder.Decode(ctx, target)
}

// convertDays rewrites a next token such as 30d into the syntax of time.ParseDuration, whose largest unit is the hour.
func convertDays(scanner *kong.Scanner) {
	if duration, err := model.ParseDuration(scanner.Peek().String()); err == nil {
		token := scanner.Pop()
		token.Value = time.Duration(duration).String()
		scanner.PushToken(token)
	}
}

// peekValues returns the text of the value that is being decoded, or of each element of a list.
func peekValues(ctx *kong.DecodeContext) []string {
	var texts []string
	for _, token := range ctx.Scan.PeekAll() {
		if !token.IsValue() {
			break
		}
		texts = append(texts, token.String())
	}
	isList := ctx.Value.IsSlice()
	switch {
	case len(texts) == 0, isList && ctx.Value.Flag == nil:
		return texts
	case isList && ctx.Value.Tag.Sep > 0:
		return strings.Split(texts[0], string(ctx.Value.Tag.Sep))
	default:
		return texts[:1]
	}
}

func checkValue(text string, target reflect.Type) error {
	for target.Kind() == reflect.Pointer || target.Kind() == reflect.Slice {
		target = target.Elem()
	}
	zero := reflect.Zero(target)
	var err error
	switch {
	case isBlank(text):
		err = errEmptyValue
	case reflect.PointerTo(target).Implements(reflect.TypeFor[encoding.TextUnmarshaler]()):
		// The type has its own syntax.
	case target == reflect.TypeFor[time.Duration]():
		if strings.HasPrefix(text, "-") {
			err = fmt.Errorf("expected a non-negative duration, found %q", text)
		}
	case zero.CanInt() || zero.CanUint():
		_, err = parse.Integer(text)
	case zero.CanFloat():
		_, err = parse.Number(text)
	}
	return err
}

func isBlank(text string) bool { return strings.TrimSpace(text) == "" }

// readEnvironmentKey returns the access key in the environment, or empty strings if there is none.
func readEnvironmentKey() (accessKey, secretKey string, err error) {
	accessKey, hasAccessKey := os.LookupEnv("SKERRY_ACCESS_KEY")
	secretKey, hasSecretKey := os.LookupEnv("SKERRY_SECRET_KEY")
	switch {
	case hasAccessKey != hasSecretKey:
		return "", "", errors.New("set both SKERRY_ACCESS_KEY and SKERRY_SECRET_KEY, or neither")
	case hasAccessKey && isBlank(accessKey):
		return "", "", fmt.Errorf("SKERRY_ACCESS_KEY: %w", errEmptyValue)
	case hasSecretKey && isBlank(secretKey):
		return "", "", fmt.Errorf("SKERRY_SECRET_KEY: %w", errEmptyValue)
	}
	return accessKey, secretKey, nil
}
