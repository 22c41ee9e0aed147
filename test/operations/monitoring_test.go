package operations_test

import (
	"maps"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
)

var (
	metricPattern = regexp.MustCompile(`vodstore_\w+`)
	// labelPattern matches a label in a selector, a grouping, a legend or an alert's template.
	labelPattern = regexp.MustCompile(`(?:\{|by \(|\{\{|\$labels\.)([a-z_]+)(?:=|\)|\s*\}\})`)
)

// scrapeLabels returns the label names of every metric that a process of the cluster exports.
func (f *fixture) scrapeLabels(t require.TestingT) map[string][]string {
	loaded, err := credentials.Load(f.cluster.CredentialsDirectory)
	require.NoError(t, err)
	scraper, labelsByMetric := control.NewHTTPClient(loaded.NewTLSConfig()), map[string][]string{}
	defer scraper.CloseIdleConnections()
	for _, process := range f.cluster.Processes {
		response, err := scraper.Get("https://" + process.Address + "/metrics")
		require.NoError(t, err)
		parser := expfmt.NewTextParser(model.UTF8Validation)
		families, err := parser.TextToMetricFamilies(response.Body)
		require.NoError(t, response.Body.Close())
		require.NoError(t, err)
		samples, err := expfmt.ExtractSamples(&expfmt.DecodeOptions{}, slices.Collect(maps.Values(families))...)
		require.NoError(t, err)
		for _, sample := range samples {
			name := string(sample.Metric[model.MetricNameLabel])
			for label := range sample.Metric {
				labelsByMetric[name] = append(labelsByMetric[name], string(label))
			}
		}
	}
	return labelsByMetric
}

// testMonitoring checks the metrics and labels of each alert rule and each dashboard query.
func (f *fixture) testMonitoring(t *testing.T) {
	queries := strings.Split(string(readFile(t, getSourcePath("deploy/monitoring/alerts.yaml"))), "- alert:")
	type dashboard struct {
		Panels []struct {
			Targets []struct{ Expr, LegendFormat string }
		}
	}
	for _, panel := range decodeJSON[dashboard](t, string(readFile(t, getSourcePath("deploy/monitoring/grafana-dashboard.json")))).Panels {
		for _, target := range panel.Targets {
			queries = append(queries, target.Expr+" "+target.LegendFormat)
		}
	}
	require.Greater(t, len(queries), 30)

	// A labelled counter appears with its first event, so cause a move and an error response.
	record, _ := f.uploadSynthetic(t, "monitored")
	f.requireSuccess(t, "node", "drain", record.Fragments[0][0], "--wait")
	f.requireSuccess(t, "node", "undrain", record.Fragments[0][0])
	f.runCommand(t, nil, "info", "unknown")
	labelsByMetric := f.scrapeLabels(t)
	for _, query := range queries {
		labels := []string{"job", "instance"}
		for _, metric := range metricPattern.FindAllString(query, -1) {
			assert.NotEmpty(t, labelsByMetric[metric], "no process exports %s", metric)
			labels = append(labels, labelsByMetric[metric]...)
		}
		for _, match := range labelPattern.FindAllStringSubmatch(query, -1) {
			assert.True(t, slices.Contains(labels, match[1]), "no label %s in %s", match[1], query)
		}
	}
}

func TestServiceEnvironmentsNameRealFlags(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob(getSourcePath("deploy/systemd/*.env"))
	require.NoError(t, err)
	require.Len(t, paths, 4)
	for _, path := range paths {
		help, err := exec.Command(testcluster.BuildExecutable(t), strings.TrimSuffix(filepath.Base(path), ".env"), "--help").Output()
		require.NoError(t, err)
		for _, variable := range regexp.MustCompile(`VODSTORE_[A-Z_]+`).FindAllString(string(readFile(t, path)), -1) {
			assert.Contains(t, string(help), "$"+variable+")", path)
		}
	}
}
