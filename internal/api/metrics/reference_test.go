package metrics_test

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
)

var updateReference = flag.Bool("update", false, "rewrite the metrics reference in docs/monitoring.md")

func (f fixture) scrapeFamilies() map[string]*dto.MetricFamily {
	parser := expfmt.NewTextParser(model.LegacyValidation)
	families, err := parser.TextToMetricFamilies(strings.NewReader(f.scrapeMetrics()))
	require.NoError(f.t, err)
	maps.DeleteFunc(families, func(name string, _ *dto.MetricFamily) bool { return !strings.HasPrefix(name, "skerry_") })
	return families
}

func listLabelNames(family *dto.MetricFamily) (names []string) {
	for _, label := range family.GetMetric()[0].GetLabel() {
		names = append(names, label.GetName())
	}
	return names
}

func TestMetricsFollowNamingConventions(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f fixture) {
		problems, err := promlint.NewWithMetricFamilies(slices.Collect(maps.Values(f.scrapeFamilies()))).Lint()
		require.NoError(t, err)
		assert.Empty(t, problems)
	})
}

func TestReferenceMatchesTheExportedMetrics(t *testing.T) {
	const path, header = "../../../docs/monitoring.md", "| Metric | Type | Labels | Meaning |\n|---|---|---|---|\n"
	runWithCluster(t, func(t *testing.T, f fixture) {
		var expected strings.Builder
		families := f.scrapeFamilies()
		for _, name := range slices.Sorted(maps.Keys(families)) {
			family := families[name]
			fmt.Fprintf(&expected, "| `%s` | %s | %s | %s |\n",
				name, strings.ToLower(family.GetType().String()), strings.Join(listLabelNames(family), ", "), family.GetHelp())
		}
		document, err := os.ReadFile(path)
		require.NoError(t, err)
		introduction, actual, _ := strings.Cut(string(document), header)
		if *updateReference {
			require.NoError(t, os.WriteFile(path, []byte(introduction+header+expected.String()), 0o644))
			return
		}
		assert.Equal(t, expected.String(), actual, "run: go test ./internal/api/metrics -update")
	})
}

func TestAlertRulesUseExportedMetricsAndLabels(t *testing.T) {
	var file struct {
		Groups []struct {
			Rules []struct{ Alert, Expr string }
		}
	}
	content, err := os.ReadFile("../../../packaging/alerts.yaml")
	require.NoError(t, err)
	require.NoError(t, yaml.Unmarshal(content, &file))
	require.NotEmpty(t, file.Groups)
	selectorPattern, matcherPattern := regexp.MustCompile(`(skerry\w*)(\{[^}]*\})?`), regexp.MustCompile(`(\w+)[=!~]+"`)

	runWithCluster(t, func(t *testing.T, f fixture) {
		exposition := f.scrapeMetrics()
		for _, group := range file.Groups {
			for _, rule := range group.Rules {
				selectors := selectorPattern.FindAllStringSubmatch(rule.Expr, -1)
				assert.NotEmpty(t, selectors, "%s names no metric", rule.Alert)
				for _, selector := range selectors {
					sample := regexp.MustCompile(`(?m)^` + selector[1] + `[{ ].*`).FindString(exposition)
					assert.NotEmpty(t, sample, "%s names the unknown metric %s", rule.Alert, selector[1])
					for _, matcher := range matcherPattern.FindAllStringSubmatch(selector[2], -1) {
						assert.Regexp(t, `[{,]`+matcher[1]+`="`, sample, "%s names an unknown label", rule.Alert)
					}
				}
			}
		}
	})
}
