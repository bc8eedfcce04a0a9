// Command mutation seeds protocol bugs one at a time, through `go test -overlay`, and prints a table
// of the tests that catch each. It fails if one survives. Run it in the module's root directory.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var (
	filter      = flag.String("run", "", "seed only the bugs whose name matches this `regexp`")
	seedCount   = flag.Int("seeds", 0, "also run up to this `number` of random histories against each bug")
	workerCount = flag.String("workers", "4", "`number` of tests or histories to run at once")

	failedTest = regexp.MustCompile(`(?m)^--- FAIL: (\w+)`)
	failedSeed = regexp.MustCompile(`(?m)^FAIL (\d+): (?:seed \d+ at \S+ )?(.{0,90})`)
)

func main() {
	flag.Parse()
	if err := runMutants(); err != nil {
		fmt.Fprintln(os.Stderr, "mutation:", err)
		os.Exit(1)
	}
}

func runMutants() error {
	selected, err := regexp.Compile(*filter)
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "mutation")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)

	fmt.Println("| Bug | Failing tests | First failing history |\n|---|---|---|")
	var errs []error
	for _, m := range mutants {
		if selected.MatchString(m.name) {
			if err := m.run(directory); err != nil {
				errs = append(errs, fmt.Errorf("%s: %w", m.name, err))
			}
		}
	}
	return errors.Join(errs...)
}

// run prints the mutant's row of the table.
func (m *mutant) run(directory string) error {
	overlay, err := m.writeOverlay(directory)
	if err != nil {
		return err
	}
	arguments := []string{"test", "-vet=off", "-parallel", *workerCount, "-run", m.tests, "./" + m.testPackage}
	if output, err := exec.Command("go", arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("the tests fail without the bug:\n%s", output)
	}
	output, _ := exec.Command("go", slices.Insert(arguments, 1, overlay)...).CombinedOutput()
	if strings.Contains(string(output), "[build failed]") {
		return fmt.Errorf("does not compile:\n%s", output)
	}
	var failures []string
	for _, match := range failedTest.FindAllStringSubmatch(string(output), -1) {
		failures = append(failures, filepath.Base(m.testPackage)+"."+match[1])
	}
	slices.Sort(failures)

	history := "not run"
	if *seedCount > 0 {
		output, _ := exec.Command("go", "run", overlay, "./internal/testing/sim/sweep", "-failfast", "-workers", *workerCount, "-count", strconv.Itoa(*seedCount)).Output()
		history = fmt.Sprintf("none of %d", *seedCount)
		if match := failedSeed.FindSubmatch(output); match != nil {
			history = fmt.Sprintf("seed %s: %s", match[1], match[2])
		}
	}
	fmt.Printf("| %s | %s | %s |\n", m.name, strings.Join(failures, ", "), history)
	if len(failures) == 0 {
		return fmt.Errorf("no test of %s that matches %q fails", m.testPackage, m.tests)
	}
	return nil
}

// writeOverlay returns the flag that makes the go command build the mutant.
func (m *mutant) writeOverlay(directory string) (string, error) {
	source, err := os.ReadFile(m.file)
	if err != nil {
		return "", err
	}
	if count := strings.Count(string(source), m.original); count != 1 {
		return "", fmt.Errorf("%s contains %q %d times, expected once", m.file, m.original, count)
	}
	mutated, overlay := filepath.Join(directory, "mutated.go"), filepath.Join(directory, "overlay.json")
	index, err := json.Marshal(map[string]map[string]string{"Replace": {m.file: mutated}})
	return "-overlay=" + overlay, errors.Join(err,
		os.WriteFile(mutated, []byte(strings.Replace(string(source), m.original, m.replacement, 1)), 0o600),
		os.WriteFile(overlay, index, 0o600))
}
