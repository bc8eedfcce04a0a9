// Package config reads and writes the files that people handle: TOML settings, keys, the genesis,
// member descriptions, requests that await signatures, join tokens and CSRs.
//
// Invariants: every error names the file, and the line if there is one. An unknown key is an
// error. A byte order mark, UTF-16, CRLF line ends, upper-case names and text around PEM blocks
// do not change the result. A relative path is relative to the file that contains it.
package config

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"

	"github.com/lomafreight/septet/internal/base/redact"
	"github.com/lomafreight/septet/internal/base/textfile"
)

// maxFileSize bounds every file that this package reads.
const maxFileSize = 16 << 20

// readFile returns the bytes of the file at path.
func readFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return ReadLimited(path, file)
}

// ReadLimited returns the bytes of a stream, up to the size limit of a file. Name identifies it in errors.
func ReadLimited(name string, reader io.Reader) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(reader, maxFileSize+1))
	if len(data) > maxFileSize {
		return nil, fmt.Errorf("%s: file is larger than %d bytes", name, maxFileSize)
	}
	return data, err
}

// ReadText returns the file at path as UTF-8 with LF line ends.
func ReadText(path string) (string, error) {
	data, err := readFile(path)
	return textfile.Decode(data), err
}

// ReadRegularText is ReadText for a path that another user may control. It refuses a FIFO or a
// device, on which a read could block.
func ReadRegularText(path string) (string, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return "", fmt.Errorf("%s is not a regular file", path)
	}
	// If the path has become a FIFO since, the open does not block and the positioned read fails.
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return "", err
	}
	defer file.Close()
	return ReadTextFrom(path, io.NewSectionReader(file, 0, maxFileSize+1))
}

// ReadTextFrom is ReadText for a stream. Name identifies it in errors.
func ReadTextFrom(name string, reader io.Reader) (string, error) {
	data, err := ReadLimited(name, reader)
	return textfile.Decode(data), err
}

var urlScheme = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9+.-]*://`)

// CheckNotURL fails for a value such as s3://bucket/log, which as a path would name the local directory "s3:".
func CheckNotURL(value string) error {
	if urlScheme.MatchString(value) {
		return fmt.Errorf("%q is a URL, expected a local path", redact.MaskURL(value))
	}
	return nil
}

// resolvePaths makes each path that is not empty absolute, relative to the directory of file.
func resolvePaths(file string, paths ...*string) error {
	directory, err := filepath.Abs(filepath.Dir(file))
	if err != nil {
		return fmt.Errorf("%s: %w", file, err)
	}
	for _, path := range paths {
		if err := CheckNotURL(*path); err != nil {
			return fmt.Errorf("%s: %w", file, err)
		}
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(directory, *path)
		}
	}
	return nil
}

// NormalizeName returns the canonical spelling of a label, domain or host:port.
func NormalizeName(name string) string { return strings.ToLower(strings.TrimSpace(name)) }
