package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/base/disk"
)

// Permissions of the files that commands write.
const (
	publicMode fs.FileMode = 0o644
	secretMode fs.FileMode = 0o600
)

// lockTimeout bounds the wait for another command that uses the same file.
const lockTimeout = 30 * time.Second

// addJSONFlag gives command the --json flag, which printResult obeys.
func addJSONFlag(command *cobra.Command) {
	command.Flags().Bool("json", false, "print the result as one line of JSON")
}

// printResult prints result as JSON if --json is set, and otherwise text, whose tabs separate columns.
func printResult(command *cobra.Command, result any, text string) error {
	if asJSON, _ := command.Flags().GetBool("json"); asJSON {
		encoder := json.NewEncoder(command.OutOrStdout())
		encoder.SetEscapeHTML(false)
		return encoder.Encode(result)
	}
	output := bufio.NewWriter(command.OutOrStdout()) // a tabwriter writes each cell by itself
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, text)
	return errors.Join(table.Flush(), output.Flush())
}

// An errorRecorder keeps the first error of its Writer.
type errorRecorder struct {
	io.Writer
	err error
}

func (r *errorRecorder) Write(data []byte) (int, error) {
	count, err := r.Writer.Write(data)
	r.err = cmp.Or(r.err, err)
	return count, err
}

// An existingFileError names a file that a command would have overwritten.
type existingFileError string

func (e existingFileError) Error() string {
	return string(e) + " already exists and is not overwritten"
}

func (existingFileError) Is(target error) bool { return target == fs.ErrExist }

// createFile atomically creates the file at path, and its directory. It fails with fs.ErrExist if the file exists.
func createFile(path string, data []byte, mode fs.FileMode) error {
	if err := checkAbsent(path); err != nil { // The directory may be read-only.
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	err := disk.CreatePath(path, data, mode)
	if errors.Is(err, fs.ErrExist) {
		return invalidInput(existingFileError(path))
	}
	return err
}

// updateFile is disk.UpdatePath for a public file. If path is a symbolic link, it updates the target.
func updateFile(ctx context.Context, path string, update func() ([]byte, error)) error {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	ctx, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	return disk.UpdatePath(ctx, path, publicMode, update)
}

// lockFile is disk.LockPath with lockTimeout.
func lockFile(ctx context.Context, path string, flags int) (*os.File, error) {
	ctx, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	return disk.LockPath(ctx, path, flags)
}

// checkAbsent fails if a file exists at one of paths. Only createFile also excludes a concurrent command.
func checkAbsent(paths ...string) error {
	for _, path := range paths {
		if _, err := os.Lstat(path); err == nil {
			return invalidInput(existingFileError(path))
		}
	}
	return nil
}
