package operations_test

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// alertSeries maps each series to its values in promtool's notation, one for each of 90 minutes.
type alertSeries map[string]string

// describeDiskSpace returns nodeCount storage nodes, of which freeCount have half of their space free, and the others none.
func describeDiskSpace(freeCount, nodeCount int) alertSeries {
	series := alertSeries{}
	for index := range nodeCount {
		freeBytes, labels := "0x90", fmt.Sprintf(`{instance="storage-%d",directory="/data"}`, index)
		if index < freeCount {
			freeBytes = "500x90"
		}
		series["vodstore_storage_disk_free_bytes"+labels], series["vodstore_storage_disk_total_bytes"+labels] = freeBytes, "1000x90"
	}
	return series
}

// alertCase has inputs with which an alert must fire, and one with which it must not.
type alertCase struct {
	firing []alertSeries
	quiet  alertSeries
}

// varySeries returns a case in which one series has firingValues or quietValues, beside the same others.
func varySeries(name, firingValues, quietValues string, others ...string) alertCase {
	firing, quiet := alertSeries{name: firingValues}, alertSeries{name: quietValues}
	for index := 0; index < len(others); index += 2 {
		firing[others[index]], quiet[others[index]] = others[index+1], others[index+1]
	}
	return alertCase{[]alertSeries{firing}, quiet}
}

var alertCases = map[string]alertCase{
	"VideosUnreadable": varySeries("vodstore_controller_unreadable_videos", "1x90", "0x90"),
	"VideosEndangered": varySeries(`vodstore_controller_degraded_videos{missing_fragments="4"}`, "1x90", "0x90", `vodstore_controller_degraded_videos{missing_fragments="2"}`, "5x90"),
	"RepairStalled":    varySeries(`vodstore_controller_degraded_videos{missing_fragments="1"}`, "1x90", "0x90"),
	"ViewersStalling":  varySeries("vodstore_gateway_late_seconds_total", "0+10x90", "0x90", "vodstore_gateway_media_seconds_total", "0+1000x90"),
	"StartsSlow": varySeries(`vodstore_gateway_startup_seconds_bucket{le="1"}`, "0x90", "0+10x90",
		`vodstore_gateway_startup_seconds_bucket{le="4"}`, "0+10x90", `vodstore_gateway_startup_seconds_bucket{le="+Inf"}`, "0+10x90"),
	"StartsRefused":             varySeries("vodstore_gateway_refusals_total", "0+10x90", "0x90", "vodstore_gateway_starts_total", "0x90"),
	"UploadsRefused":            varySeries(`vodstore_gateway_upload_refusals_total{reason="space"}`, "0+1x90", "3x90"),
	"TooFewNodesHaveSpace":      {[]alertSeries{describeDiskSpace(11, 14), describeDiskSpace(0, 14)}, describeDiskSpace(12, 14)},
	"StorageAlmostFull":         {[]alertSeries{describeDiskSpace(2, 14), describeDiskSpace(0, 14)}, describeDiskSpace(3, 14)},
	"NodeDown":                  varySeries(`up{job="vodstore"}`, "0x90", "1x90"),
	"GatewayUnready":            varySeries(`vodstore_gateway_unready{fault="network"}`, "1x90", "0x90"),
	"NoController":              {[]alertSeries{{"vodstore_controller_leader": "0x90"}, {}}, alertSeries{"vodstore_controller_leader": "1x90"}},
	"CatalogShardWithoutLeader": varySeries(`vodstore_metadata_is_leader{shard="1"}`, "0x90", "1x90", `vodstore_metadata_is_leader{shard="0"}`, "1x90"),
	"CatalogClosed":             varySeries("vodstore_controller_catalog_closed", "1x90", "0x90"),
	"CatalogDatabaseDamaged":    varySeries("vodstore_metadata_damaged", "1x90", "0x90"),
	"CatalogAlmostFull":         varySeries("vodstore_metadata_database_bytes", "70x90", "50x90", "vodstore_metadata_quota_bytes", "100x90"),
	"DiskNotWritable":           varySeries("vodstore_storage_disk_writable", "0x90", "1x90"),
	"ZoneToleranceLost":         varySeries("vodstore_controller_zone_excess_videos", "1x90", "0x90"),
	"PurgeHookFailing":          varySeries("vodstore_gateway_purge_failures_total", "0+1x90", "3x90"),
	"PurgeEventsLate":           varySeries("vodstore_gateway_purge_backlog_age_seconds", "200x90", "20x90"),
	"CertificateExpiring":       varySeries("vodstore_certificate_expiry_timestamp_seconds", "100000x90", "10000000x90"),
	"StagedObjectsAreOld":       varySeries("vodstore_gateway_oldest_staged_seconds", "200000x90", "100000x90"),
}

func formatAlertTest(name string, series alertSeries, expectedSamples string) string {
	var inputs []string
	for selector, values := range series {
		inputs = append(inputs, fmt.Sprintf("{series: '%s', values: %s}", selector, values))
	}
	return fmt.Sprintf(`  - interval: 1m
    input_series: [%s]
    promql_expr_test: [{expr: 'count(ALERTS{alertname="Vodstore%s",alertstate="firing"})', eval_time: 80m, exp_samples: [%s]}]
`, strings.Join(inputs, ", "), name, expectedSamples)
}

func TestEachAlertFiresOnlyForItsCondition(t *testing.T) {
	t.Parallel()
	rules, err := os.ReadFile(getSourcePath("deploy/monitoring/alerts.yaml"))
	require.NoError(t, err)
	template := "rule_files: [%q]\ntests:\n"
	for _, match := range regexp.MustCompile(`alert: Vodstore(\w+)`).FindAllStringSubmatch(string(rules), -1) {
		name := match[1]
		require.NotEmpty(t, alertCases[name].firing, "alert %s has no entry in alertCases", name)
		for _, series := range alertCases[name].firing {
			template += formatAlertTest(name, series, "{value: 1}")
		}
		template += formatAlertTest(name, alertCases[name].quiet, "")
	}
	runRuleTest(t, template)
}
