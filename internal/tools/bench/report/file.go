package report

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
)

// ReadFiles reads files that each hold one or more JSON reports, merges the shards of each trial,
// and evaluates the results. A trial with missing shards fails.
func ReadFiles(paths []string) ([]*Report, error) {
	var trials []*Report
	for _, path := range paths {
		reports, err := readFile(path)
		if err != nil {
			return nil, fmt.Errorf("read report %s: %w", path, err)
		}
		for _, shard := range reports {
			index := slices.IndexFunc(trials, func(trial *Report) bool { return trial.Trial == shard.Trial })
			if index < 0 {
				trials = append(trials, shard)
			} else if err := trials[index].Merge(shard); err != nil {
				return nil, fmt.Errorf("merge report %s: %w", path, err)
			}
		}
	}
	for _, trial := range trials {
		trial.Evaluate()
		if len(trial.Shards) < trial.ShardCount {
			trial.Passed, trial.Failures = false, append(trial.Failures, fmt.Sprintf("only %d of %d shards were merged", len(trial.Shards), trial.ShardCount))
		}
	}
	return trials, nil
}

func readFile(path string) ([]*Report, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return decodeReports(file)
}

func decodeReports(input io.Reader) (reports []*Report, err error) {
	for decoder := json.NewDecoder(input); ; {
		var decoded Report
		switch err := decoder.Decode(&decoded); {
		case errors.Is(err, io.EOF) && len(reports) > 0:
			return reports, nil
		case err != nil:
			return nil, err
		case decoded.FormatVersion != FormatVersion:
			return nil, fmt.Errorf("format_version is %d, expected %d", decoded.FormatVersion, FormatVersion)
		case len(decoded.Windows) == 0 || len(decoded.Timeline) == 0 || len(decoded.Shards) == 0 || decoded.ShardCount < 1:
			return nil, errors.New("the report has no windows, no timeline or no shards")
		}
		reports = append(reports, &decoded)
	}
}
