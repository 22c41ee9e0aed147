package main

import (
	"fmt"
	"io"
	"log"
	"slices"
	"strings"
	"text/tabwriter"
)

// results is a table with one column for each system.
type results struct {
	rows, systems []string
	cells         map[[2]string]string
}

func (r *results) add(system, row, format string, values ...any) {
	if r.cells == nil {
		r.cells = map[[2]string]string{}
	}
	if !slices.Contains(r.rows, row) {
		r.rows = append(r.rows, row)
	}
	if !slices.Contains(r.systems, system) {
		r.systems = append(r.systems, system)
	}
	r.cells[[2]string{row, system}] = fmt.Sprintf(format, values...)
	log.Printf("%s: %s: %s", system, row, r.cells[[2]string{row, system}])
}

func (r *results) print(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 1, ' ', tabwriter.Debug)
	fmt.Fprintf(table, "\t%s\n", strings.Join(r.systems, "\t"))
	for _, row := range r.rows {
		fmt.Fprint(table, row)
		for _, system := range r.systems {
			fmt.Fprint(table, "\t", r.cells[[2]string{row, system}])
		}
		fmt.Fprintln(table)
	}
	return table.Flush()
}
