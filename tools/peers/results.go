package main

import (
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strconv"
)

// A resultTable holds every sample of every measure, in the order of first appearance.
type resultTable struct{ rows []*resultRow }

type resultRow struct {
	name    string
	units   []string
	samples map[string][]float64
}

// addSample records one round's value, and prints it as progress.
func (t *resultTable) addSample(name, unit string, value float64) {
	fmt.Fprintf(os.Stderr, "%s: %s %s\n", name, formatValue(value), unit)
	index := slices.IndexFunc(t.rows, func(row *resultRow) bool { return row.name == name })
	if index < 0 {
		index, t.rows = len(t.rows), append(t.rows, &resultRow{name: name, samples: map[string][]float64{}})
	}
	row := t.rows[index]
	if row.samples[unit] == nil {
		row.units = append(row.units, unit)
	}
	row.samples[unit] = append(row.samples[unit], value)
}

// writeSummary prints the median of each measure, and its range if it has several samples.
func (t *resultTable) writeSummary(output io.Writer) {
	for _, row := range t.rows {
		fmt.Fprintf(output, "%s:", row.name)
		for _, unit := range row.units {
			sorted := slices.Sorted(slices.Values(row.samples[unit]))
			fmt.Fprintf(output, " %s", formatValue((sorted[(len(sorted)-1)/2]+sorted[len(sorted)/2])/2))
			if len(sorted) > 1 {
				fmt.Fprintf(output, " (%s-%s)", formatValue(sorted[0]), formatValue(sorted[len(sorted)-1]))
			}
			fmt.Fprintf(output, " %s;", unit)
		}
		fmt.Fprintln(output)
	}
}

func formatValue(value float64) string {
	if value >= 100 {
		return strconv.FormatFloat(value, 'f', 0, 64)
	}
	return strconv.FormatFloat(value, 'g', 3, 64)
}

// getQuantile returns the nearest-rank quantile of values, which must not be empty.
func getQuantile(values []float64, quantile float64) float64 {
	return slices.Sorted(slices.Values(values))[max(int(math.Ceil(quantile*float64(len(values))))-1, 0)]
}
