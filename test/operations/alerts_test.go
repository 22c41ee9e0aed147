package operations_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// For 40 minutes only repairs fail and replicas succeed. Then repairs succeed too.
const stalledRepairRuleTest = `
rule_files: [%q]
tests:
  - input_series:
      - {series: 'vodstore_controller_degraded_videos{missing_fragments="1"}', values: 8x60}
      - {series: 'vodstore_controller_copies_total{purpose="repair",result="failed"}', values: 0+5x60}
      - {series: 'vodstore_controller_copies_total{purpose="replica",result="committed"}', values: 0+5x60}
      - {series: 'vodstore_controller_copies_total{purpose="repair",result="committed"}', values: 0+0x40 1+1x20}
    interval: 1m
    promql_expr_test:
      - {expr: &firing 'count(ALERTS{alertname="VodstoreRepairStalled",alertstate="firing"})', eval_time: 35m, exp_samples: [{value: 1}]}
      - {expr: *firing, eval_time: 50m, exp_samples: []}
`

func TestRepairStalledAlertCountsOnlyCommittedRepairs(t *testing.T) {
	t.Parallel()
	runRuleTest(t, stalledRepairRuleTest)
}

// The members of the first cluster are not scraped. The members of the second stop after 10 minutes.
const leaderlessShardRuleTest = `
rule_files: [%q]
tests:
  - interval: 1m
    promql_expr_test:
      - {expr: &firing 'count(ALERTS{alertname="VodstoreCatalogShardWithoutLeader",alertstate="firing"})', eval_time: 20m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series: [{series: 'vodstore_metadata_is_leader{shard="0"}', values: 1x10}]
    promql_expr_test:
      - {expr: *firing, eval_time: 9m, exp_samples: []}
      - {expr: *firing, eval_time: 20m, exp_samples: [{value: 1}]}
`

func TestAbsentMetadataMembersFireAnAlert(t *testing.T) {
	t.Parallel()
	runRuleTest(t, leaderlessShardRuleTest)
}

func runRuleTest(t *testing.T, template string) {
	promtool, err := exec.LookPath("promtool")
	if err != nil {
		t.Skip("promtool is not installed")
	}
	path := filepath.Join(t.TempDir(), "test.yaml")
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, template, getSourcePath("deploy/monitoring/alerts.yaml")), 0o600))
	output, err := exec.CommandContext(t.Context(), promtool, "test", "rules", path).CombinedOutput()
	require.NoError(t, err, string(output))
}

// The catalog is closed from minute 6 to minute 16.
const closedCatalogRuleTest = `
rule_files: [%q]
tests:
  - interval: 1m
    input_series: [{series: vodstore_controller_catalog_closed, values: 0x5 1x10 0x5}]
    promql_expr_test:
      - {expr: &firing 'count(ALERTS{alertname="VodstoreCatalogClosed",alertstate="firing"})', eval_time: 10m, exp_samples: [{value: 1}]}
      - {expr: *firing, eval_time: 20m, exp_samples: []}
`

func TestClosedCatalogFiresAnAlert(t *testing.T) {
	t.Parallel()
	runRuleTest(t, closedCatalogRuleTest)
}
