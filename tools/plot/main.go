// Command plot draws a CSV file from standard input as an SVG chart on standard output.
//
//	plot timeline < timeline.csv   draws the timeline of `septet-fleet summarize`
//	plot bars < bars.csv           draws rows of chart,label,value,low,high
package main

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strconv"
)

func main() {
	if err := run(os.Args[1:], os.Stdin, os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, "plot:", err)
		os.Exit(1)
	}
}

func run(arguments []string, input io.Reader, output io.Writer) error {
	drawers := map[string]func(*table) (*canvas, error){"timeline": drawTimeline, "bars": drawBars}
	if len(arguments) != 1 || drawers[arguments[0]] == nil {
		return errors.New("usage: plot timeline|bars < FILE.csv > FILE.svg")
	}
	rows, err := csv.NewReader(input).ReadAll()
	if err != nil {
		return err
	}
	if len(rows) < 2 {
		return fmt.Errorf("input has %d rows, expected a header and at least one more", len(rows))
	}
	chart, err := drawers[arguments[0]](&table{header: rows[0], rows: rows[1:]})
	if err != nil {
		return err
	}
	return chart.writeSVG(output)
}

// A table is a CSV file. Its getters collect their errors in err, and return one element per row.
type table struct {
	header []string
	rows   [][]string
	err    error
}

func (t *table) getStrings(column string) []string {
	cells, index := make([]string, len(t.rows)), slices.Index(t.header, column)
	if index < 0 {
		t.err = errors.Join(t.err, fmt.Errorf("header has no column %q", column))
		return cells
	}
	for i, row := range t.rows {
		cells[i] = row[index]
	}
	return cells
}

// getNumbers returns NaN for an empty cell.
func (t *table) getNumbers(column string) []float64 {
	numbers := make([]float64, len(t.rows))
	for i, cell := range t.getStrings(column) {
		number, err := strconv.ParseFloat(cell, 64)
		if isValid := err == nil && number >= 0 && number < 1e15; !isValid {
			number = math.NaN()
			if cell != "" {
				t.err = errors.Join(t.err, fmt.Errorf("row %d: %s is %q, expected a number from 0 to 1e15", i+2, column, cell))
			}
		}
		numbers[i] = number
	}
	return numbers
}

// findRuns returns the start and end index of each run of equal values.
func findRuns(values []string) (runs [][2]int) {
	for i := range values {
		if i == 0 || values[i] != values[i-1] {
			runs = append(runs, [2]int{i, i})
		}
		runs[len(runs)-1][1]++
	}
	return runs
}

// findMax returns the largest number that is not NaN, or 0.
func findMax(lists ...[]float64) (largest float64) {
	for _, number := range slices.Concat(lists...) {
		if number > largest {
			largest = number
		}
	}
	return largest
}
