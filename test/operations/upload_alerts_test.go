package operations_test

import "testing"

// One upload is refused in minute 2, and one a minute from minute 20.
const refusedUploadsRuleTest = `
rule_files: [%q]
tests:
  - interval: 1m
    input_series: [{series: 'vodstore_gateway_upload_refusals_total{reason="disk_space"}', values: 0 0 1x17 2+1x20}]
    promql_expr_test:
      - {expr: &firing 'count(ALERTS{alertname="VodstoreUploadsRefused",alertstate="firing",reason="disk_space"})', eval_time: 15m, exp_samples: []}
      - {expr: *firing, eval_time: 35m, exp_samples: [{value: 1}]}
`

func TestContinuedRefusalsOfUploadsFireAnAlert(t *testing.T) {
	t.Parallel()
	runRuleTest(t, refusedUploadsRuleTest)
}
