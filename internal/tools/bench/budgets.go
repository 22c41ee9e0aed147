package bench

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/sovira/vodstore/internal/controller/planner"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/model/replica"
	"github.com/sovira/vodstore/internal/tools/bench/report"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
	"github.com/sovira/vodstore/internal/tools/bench/workload"
	"github.com/sovira/vodstore/internal/tools/localcluster"
	"github.com/sovira/vodstore/internal/tools/prediction"
)

const (
	budgetFlag = "--extra-copy-fraction="
	// The set-up ends when the replicas use from minBudgetUse to all of the library's budget, and aims at the middle.
	minBudgetUse         = 0.94
	maxBudgetCorrections = 6
	// correctionGain is below 1 because the measured slopes were up to twice the estimated one.
	correctionGain = 0.6
)

// hasConvertedBudgets reports whether the ranking favours the popular videos, which a sample over-represents.
func hasConvertedBudgets(s *scenario.Scenario) bool {
	return s.HasReplicas() && s.Catalog.History != nil && slices.ContainsFunc(s.Catalog.Groups, func(group scenario.VideoGroup) bool { return group.Sample != nil })
}

// Budgets are a cluster's --extra-copy-fraction, and the --flash-bytes and --storage-cache-bytes of its storage nodes.
type Budgets struct {
	ExtraCopyFraction       float64
	FlashBytes, MemoryBytes int64
}

// ConvertBudgets estimates the budgets with which the scenario's videos get what the file's budgets would
// give them in the whole library (journal/library-benchmark.md).
func ConvertBudgets(s *scenario.Scenario) Budgets {
	if !hasConvertedBudgets(s) {
		_, memoryBytes := s.ComputeMemoryCaps()
		return Budgets{s.Cluster.ExtraCopyFraction, s.ScaleBytes(s.Cluster.FlashBytes), memoryBytes}
	}
	layout := prediction.RankReplicas(s, workload.New(s))
	if isLimitedBySpace(s) {
		layout.ExtraCopyFraction = s.Cluster.ExtraCopyFraction
	}
	return Budgets{layout.ExtraCopyFraction, layout.FlashBytes, layout.MemoryBytes}
}

// getCorrectedBudgetPath names the file in which a kept cluster has the result of correctBudget.
func getCorrectedBudgetPath(s *scenario.Scenario, clusterDirectory string) string {
	return filepath.Join(clusterDirectory, fmt.Sprintf("corrected-budget-%d-%v", s.Seed, s.Cluster.ExtraCopyFraction))
}

// loadCorrectedBudget returns 0 unless an earlier trial has saved its --extra-copy-fraction.
func loadCorrectedBudget(s *scenario.Scenario, clusterDirectory string) float64 {
	text, _ := os.ReadFile(getCorrectedBudgetPath(s, clusterDirectory)) // Without it, the corrections are repeated.
	fraction, _ := strconv.ParseFloat(string(text), 64)
	return fraction
}

// applyBudgets sets the flash, the budget for extra copies and the admission reserve. It converts the
// storage nodes' memory, unless an option has replaced the scenario's.
func applyBudgets(s *scenario.Scenario, config *localcluster.Config) {
	converted := ConvertBudgets(s)
	config.FlashBytes = converted.FlashBytes
	if hasConvertedBudgets(s) {
		// Flash keeps its own counts, so repeated trials would cache the rare videos that each of them plays. The audit shows what is left.
		_ = os.RemoveAll(filepath.Join(config.Directory, "flash"))
	}
	if _, memoryBytes := s.ComputeMemoryCaps(); config.StorageCacheBytes != nil && *config.StorageCacheBytes == memoryBytes {
		*config.StorageCacheBytes = converted.MemoryBytes
	}
	fraction := cmp.Or(loadCorrectedBudget(s, config.Directory), converted.ExtraCopyFraction)
	config.ExtraFlags = map[cluster.Role][]string{}
	if !isLimitedBySpace(s) {
		config.ExtraFlags[cluster.RoleController] = []string{fmt.Sprint(budgetFlag, fraction)}
	}
	if reserve := s.Cluster.AdmissionReserve; reserve != planner.DefaultConfig.AdmissionReserve {
		config.ExtraFlags[cluster.RoleController] = append(config.ExtraFlags[cluster.RoleController], fmt.Sprint("--admission-reserve=", reserve))
	}
	for role, flags := range s.Cluster.Flags {
		config.ExtraFlags[role] = append(config.ExtraFlags[role], flags...)
	}
}

// correctBudget removes the error of ConvertBudgets, which arises because the controller ranks with the disks and
// the viewing that it has measured. A running cluster's operator has to apply the correction. A budget that is
// not converted is only lowered: it is a fraction of the manifests too, which are too large in a scaled test.
func (t *trial) correctBudget(ctx context.Context) error {
	if isLimitedBySpace(t.scenario) {
		return nil
	}
	budget := t.scenario.Cluster.ExtraCopyFraction
	fraction, gain, minFraction := budget, 1.0, 0.0
	if hasConvertedBudgets(t.scenario) {
		layout := prediction.RankReplicas(t.scenario, t.workload)
		fraction, gain, minFraction = layout.ExtraCopyFraction, correctionGain*layout.MarginalRatio, minBudgetUse*budget
	}
	if t.local != nil {
		fraction = cmp.Or(loadCorrectedBudget(t.scenario, t.local.Directory), fraction)
	}
	for correctionCount := 0; ; correctionCount++ {
		measured, err := t.measureReplicas(ctx)
		if err != nil {
			return err
		}
		t.logger.Info("measured the replicas", "sample_fraction", measured.Fraction, "library_fraction", measured.LibraryFraction)
		canCorrect := t.local != nil && correctionCount < maxBudgetCorrections
		if measured.LibraryFraction <= budget && (measured.LibraryFraction >= minFraction || !canCorrect) {
			if t.local == nil {
				return nil
			}
			return os.WriteFile(getCorrectedBudgetPath(t.scenario, t.local.Directory), fmt.Append(nil, fraction), 0o600)
		}
		correction := gain * ((1+minBudgetUse)/2*budget - measured.LibraryFraction)
		if !canCorrect {
			return fmt.Errorf("the replicas take %.4f of the library's stored bytes, expected at most %v: restart the controllers with --extra-copy-fraction lower by %.4f, and repeat the set-up",
				measured.LibraryFraction, budget, -correction)
		}
		fraction = max(fraction+correction, fraction/2)
		t.logger.Info("correcting the budget", "library_fraction", measured.LibraryFraction, "extra_copy_fraction", fraction)
		if err := t.restartControllers(ctx, fraction); err != nil {
			return err
		}
		if err := t.waitForReplicas(ctx); err != nil {
			return err
		}
	}
}

func (t *trial) restartControllers(ctx context.Context, extraCopyFraction float64) error {
	names := t.local.ListNames(cluster.RoleController)
	for _, name := range names {
		t.local.Terminate(name)
	}
	for _, name := range names {
		arguments := t.local.GetProcess(name).Arguments
		arguments[slices.IndexFunc(arguments, func(argument string) bool { return strings.HasPrefix(argument, budgetFlag) })] = fmt.Sprint(budgetFlag, extraCopyFraction)
		if err := t.restartNode(name); err != nil {
			return err
		}
	}
	return t.local.WaitUntilReady(ctx)
}

func (t *trial) measureReplicas(ctx context.Context) (*report.Replicas, error) {
	records, err := t.listRecords(ctx)
	if err != nil {
		return nil, err
	}
	flashBytes, err := t.sumFlashBytes()
	if err != nil {
		return nil, err
	}
	var replicaBytes, storedBytes, libraryReplicaBytes, libraryBytes float64
	for _, member := range t.workload.Videos {
		replicas, stored := float64(records[member.ID].ReplicaBytes), float64(member.CountStoredBytes())
		replicaBytes, storedBytes = replicaBytes+replicas, storedBytes+stored
		libraryReplicaBytes, libraryBytes = libraryReplicaBytes+member.Weight*replicas, libraryBytes+member.Weight*stored
	}
	return &report.Replicas{
		Fraction: replicaBytes / storedBytes, LibraryFraction: libraryReplicaBytes / libraryBytes,
		LibraryFlashBytes: t.weighVersions(records, flashBytes),
	}, nil
}

// auditReplicas fails the trial if a converted budget has let the library's replicas exceed the scenario's budget.
func (t *trial) auditReplicas(ctx context.Context) error {
	// The trial's own starts raise the counts of the rare videos, which have the largest weights.
	const tolerance = 1.03
	measured, err := t.measureReplicas(ctx)
	if err != nil {
		return err
	}
	t.observe(func(observed *report.Cluster) { observed.Replicas = measured })
	// The set-up does not correct the free space, so the tolerance applies to the whole disk.
	if fill := t.scenario.Cluster.Fill; fill*(1+measured.LibraryFraction)*(1+replica.SpareFraction) > tolerance {
		return fmt.Errorf("they take %.4f of the library's stored bytes, which does not fit on disks with cluster.fill %v", measured.LibraryFraction, fill)
	}
	if budget := t.scenario.Cluster.ExtraCopyFraction; hasConvertedBudgets(t.scenario) && !isLimitedBySpace(t.scenario) && measured.LibraryFraction > tolerance*budget {
		return fmt.Errorf("they take %.4f of the library's stored bytes, expected at most extra_copy_fraction %v", measured.LibraryFraction, budget)
	}
	if budget := float64(t.scenario.Cluster.FlashBytes); hasConvertedBudgets(t.scenario) && measured.LibraryFlashBytes > cacheTolerance*budget {
		return fmt.Errorf("they take %.0f bytes of flash on each of the library's servers, expected at most flash_bytes %.0f", measured.LibraryFlashBytes, budget)
	}
	return t.auditMemory(ctx)
}
