package scenario

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/sovira/vodstore/internal/controller/planner"
	"github.com/sovira/vodstore/internal/model/replica"
)

const (
	// DefaultBuffer is the buffer of the default player.
	DefaultBuffer    = 30 * time.Second
	defaultDiskBytes = 16e12
	maxExtendsDepth  = 8
)

// Load reads and validates the scenario file at path, with the files that it extends. Each override
// is YAML text whose keys replace those of the file.
func Load(path string, overrides ...string) (*Scenario, error) {
	layers, err := readLayers(path, 0)
	if err != nil {
		return nil, err
	}
	for _, override := range overrides {
		layers = append(layers, []byte(override))
	}
	parsed, err := Parse(layers...)
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", path, err)
	}
	parsed.Name = strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
	return parsed, nil
}

// readLayers returns the texts of the files that path extends, followed by its own.
func readLayers(path string, depth int) (layers [][]byte, err error) {
	if depth > maxExtendsDepth {
		return nil, fmt.Errorf("scenario %s: extends is circular or more than %d files deep", path, maxExtendsDepth)
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var layer Scenario
	if err := layer.decodeLayer(text); err != nil {
		return nil, fmt.Errorf("scenario %s: %w", path, err)
	}
	if layer.Extends != "" {
		layers, err = readLayers(filepath.Join(filepath.Dir(path), layer.Extends), depth+1)
	}
	return append(layers, text), err
}

// Parse decodes and validates a scenario. A later layer overrides single keys and whole lists of the
// earlier ones. An unknown key is an error.
func Parse(layers ...[]byte) (*Scenario, error) {
	parsed := &Scenario{
		Seed: 1, ByteScale: 1, Preroll: 5 * time.Second, Warmup: DefaultBuffer, Duration: 45 * time.Second,
		Cluster: Cluster{Policy: "full", Gateways: 2, FileSystem: "ext4", ExtraCopyFraction: math.Inf(1), AdmissionReserve: planner.DefaultConfig.AdmissionReserve},
		Catalog: Catalog{SegmentBytes: 8192}, Players: []Player{{}},
	}
	for _, text := range layers {
		if err := parsed.decodeLayer(text); err != nil {
			return nil, err
		}
	}
	parsed.applyDefaults()
	if err := parsed.validateRoofline(); err != nil {
		return nil, err
	}
	if parsed.Load == 0 {
		parsed.Load = parsed.ConvertToLoad(parsed.ViewersPerDisk + float64(parsed.Viewers)/float64(parsed.CountDisks()))
	}
	return parsed, parsed.Validate()
}

// decodeLayer lets a load in any unit replace that of an earlier layer.
func (s *Scenario) decodeLayer(text []byte) error {
	earlier := *s
	s.Load, s.Viewers, s.ViewersPerDisk = 0, 0, 0
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	if err := decoder.Decode(s); errors.Is(err, io.EOF) {
		return errors.New("the file is empty")
	} else if err != nil {
		return err
	}
	switch err := decoder.Decode(new(yaml.Node)); {
	case !errors.Is(err, io.EOF):
		return errors.New("the file has more than one YAML document, expected one")
	case s.Load != 0 && s.Viewers != 0:
		return fmt.Errorf("both load (%v) and viewers (%d) are set, expected one of them", s.Load, s.Viewers)
	case s.ViewersPerDisk != 0 && (s.Load != 0 || s.Viewers != 0):
		return fmt.Errorf("viewers_per_disk (%v) is set together with load or viewers, expected one of them", s.ViewersPerDisk)
	case s.Load == 0 && s.Viewers == 0 && s.ViewersPerDisk == 0:
		s.Load, s.Viewers, s.ViewersPerDisk = earlier.Load, earlier.Viewers, earlier.ViewersPerDisk
	}
	return checkEmptyValues(text)
}

// ComputeReplicaSpace returns the fraction of the library's stored bytes that cluster.fill leaves for replicas.
func (s *Scenario) ComputeReplicaSpace() float64 {
	return max(0, 1/(s.Cluster.Fill*(1+replica.SpareFraction))-1)
}

func (s *Scenario) applyDefaults() {
	if fraction := &s.Cluster.ExtraCopyFraction; math.IsInf(*fraction, 1) {
		if *fraction = planner.DefaultConfig.ExtraCopyFraction; s.Cluster.Fill > 0 {
			*fraction = s.ComputeReplicaSpace()
		}
	}
	for index := range s.Fleet {
		group := &s.Fleet[index]
		group.Channels, group.Slowest = cmp.Or(group.Channels, 1), cmp.Or(group.Slowest, group.Fastest)
		group.DiskBytes = cmp.Or(group.DiskBytes, defaultDiskBytes)
	}
	for index := range s.Catalog.Groups {
		group := &s.Catalog.Groups[index]
		group.Weight = cmp.Or(group.Weight, 1)
		for index := range group.Lengths {
			group.Lengths[index].Weight = cmp.Or(group.Lengths[index].Weight, 1)
		}
	}
	for index := range s.Catalog.Bitrates {
		s.Catalog.Bitrates[index].Weight = cmp.Or(s.Catalog.Bitrates[index].Weight, 1)
	}
	for index := range s.Players {
		player := &s.Players[index]
		player.Weight, player.Buffer = cmp.Or(player.Weight, 1), cmp.Or(player.Buffer, DefaultBuffer)
	}
	for index := range s.Faults {
		fault := &s.Faults[index]
		fault.Name, fault.Count = cmp.Or(fault.Name, fault.Action+"-"+fault.Target), cmp.Or(fault.Count, 1)
		fault.Duration = cmp.Or(fault.Duration, s.Duration-fault.At)
	}
	for index := range s.Windows {
		s.Windows[index].Duration = cmp.Or(s.Windows[index].Duration, s.Duration-s.Windows[index].At)
	}
}
