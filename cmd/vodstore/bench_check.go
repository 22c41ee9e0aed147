//go:build linux

package main

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/sovira/vodstore/internal/tools/bench"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
	"github.com/sovira/vodstore/internal/tools/bench/workload"
)

type benchCheckCommand struct {
	scenarioFlags
}

func (c *benchCheckCommand) Run() error {
	s, err := c.loadScenario(func(*scenario.Scenario) {})
	if err != nil {
		return err
	}
	generated := workload.New(s)
	fmt.Printf("Fleet:    %d servers; roofline %.0f segments/s\n", len(s.ListInjections()), s.ComputeRoofline())
	fmt.Printf("Catalog:  %d videos, %s\n", len(generated.Videos), humanize.IBytes(uint64(s.CountCatalogBytes())))
	fmt.Printf("Audience: load %.3f; %.0f ordinary viewers, %.1f starts/s\n", s.Load, generated.Population, generated.ArrivalRate)
	gatewayBytes, _ := s.ComputeMemoryCaps()
	budgets := bench.ConvertBudgets(s)
	fmt.Printf("Memory:   --cache-bytes %d --storage-cache-bytes %d\n", gatewayBytes, budgets.MemoryBytes)
	fmt.Printf("Budgets:  --extra-copy-fraction %.4f --flash-bytes %d --admission-reserve %v\n", budgets.ExtraCopyFraction, budgets.FlashBytes, s.Cluster.AdmissionReserve)
	for _, premiere := range s.Premieres {
		fmt.Printf("Premiere: %s, %.0f viewers\n", premiere.Name, s.CountViewers(premiere.Share))
	}
	for _, window := range s.ListWindows() {
		fmt.Printf("Window:   %s, %v to %v\n", window.Name, window.At, window.At+window.Duration)
	}
	return nil
}
