package credentials

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/lomafreight/septet/internal/config"
)

// A textReader returns the text of the regular file at path.
type textReader func(path string) (string, error)

// newRootReader returns the textReader for paths below root.Name(). It follows no link out of root.
func newRootReader(root *os.Root) textReader {
	return func(path string) (string, error) {
		name, err := filepath.Rel(root.Name(), path)
		if err != nil {
			return "", err
		}
		return readText(root, name)
	}
}

// OpenRegularFile opens name in a directory that another user may control. It refuses a FIFO or a
// device, on which a read could block.
func OpenRegularFile(root *os.Root, name string) (*os.File, error) {
	file, err := root.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK|syscall.O_NOCTTY, 0)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", root.Name(), err)
	}
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
		file.Close()
		return nil, fmt.Errorf("%s is not a regular file", filepath.Join(root.Name(), name))
	}
	return file, nil
}

func readFile(root *os.Root, name string) ([]byte, error) {
	file, err := OpenRegularFile(root, name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return config.ReadLimited(file.Name(), file)
}

func readText(root *os.Root, name string) (string, error) {
	content, err := readFile(root, name)
	if err != nil {
		return "", err
	}
	return config.ReadTextFrom(name, bytes.NewReader(content))
}
