//go:build linux

package workloads

import (
	"bytes"
	"cmp"
	"errors"
	"flag"
	"fmt"
	"log"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lomafreight/septet/test/harness"
)

// parentNamespaceVariable holds the mount namespace of the process that started this one.
const parentNamespaceVariable = "SEPTET_TEST_PARENT_NAMESPACE"

// namespaceErr is why the tests are not in their own namespaces.
var namespaceErr error

func TestMain(m *testing.M) {
	namespace, err := os.Readlink("/proc/self/ns/mnt")
	if parent := os.Getenv(parentNamespaceVariable); err == nil && parent != "" && parent != namespace {
		err = configureNamespaces()
	} else if err == nil {
		err = runEachTestInNamespaces(namespace)
	}
	namespaceErr = err
	harness.Main(m)
}

// runEachTestInNamespaces runs the selected tests at once, each in a child, and exits. It returns if
// it cannot create namespaces. The children wait for the harness's slots.
func runEachTestInNamespaces(currentNamespace string) error {
	flag.Parse()
	if flag.Lookup("test.list").Value.String() != "" {
		return nil
	}
	testPattern, subtestPattern, _ := strings.Cut(flag.Lookup("test.run").Value.String(), "/")
	runtime.LockOSThread() // Pdeathsig follows the thread.
	list, err := newChildCommand(currentNamespace, "-test.list="+cmp.Or(testPattern, "."), "-test.v=false").Output()
	if err != nil {
		return err
	}
	var children []*exec.Cmd
	for _, name := range strings.Fields(string(list)) {
		child, output := newChildCommand(currentNamespace, "-test.run=^"+name+"$/"+subtestPattern), new(bytes.Buffer)
		child.Stdout, child.Stderr = output, output
		if err := child.Start(); err != nil {
			log.Fatalf("start %s: %v", name, err)
		}
		children = append(children, child)
	}
	exitCode := 0
	for _, child := range children {
		if child.Wait() != nil {
			exitCode = 1
		}
		fmt.Print(child.Stdout)
	}
	os.Exit(exitCode)
	return nil
}

// newChildCommand returns this program in new namespaces, with flags after its own.
func newChildCommand(currentNamespace string, flags ...string) *exec.Cmd {
	attributes := &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	if os.Geteuid() != 0 {
		attributes.Cloneflags |= syscall.CLONE_NEWUSER
		attributes.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		attributes.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	command := exec.Command("/proc/self/exe", slices.Concat(os.Args[1:], flags)...)
	command.SysProcAttr = attributes
	command.Env = []string{parentNamespaceVariable + "=" + currentNamespace}
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); name != parentNamespaceVariable && !strings.HasSuffix(strings.ToLower(name), "_proxy") {
			command.Env = append(command.Env, variable)
		}
	}
	return command
}

func configureNamespaces() error {
	// Without this, the mounts below could propagate to the parent namespace.
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return fmt.Errorf("make the mounts private: %w", err)
	}
	return errors.Join(
		enableLoopback(),
		mountContent("/etc/resolv.conf", "nameserver 127.0.0.1\n"),
		mountContent("/etc/nsswitch.conf", "passwd: files\ngroup: files\nhosts: files dns\n"),
	)
}

// enableLoopback also gives the interface manualAddress.
func enableLoopback() error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	request, err := unix.NewIfreq("lo")
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_UP)
	alias, err := unix.NewIfreq("lo:1")
	if err != nil {
		return err
	}
	return errors.Join(
		unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request),
		alias.SetInet4Addr(netip.MustParseAddr(manualAddress).AsSlice()),
		unix.IoctlIfreq(socket, unix.SIOCSIFADDR, alias),
	)
}

// mountContent hides the file at path behind one with content.
func mountContent(path, content string) error {
	directory, err := os.MkdirTemp("", "septet-test-mount")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	source := filepath.Join(directory, filepath.Base(path))
	if err := os.WriteFile(source, []byte(content), 0o644); err != nil {
		return err
	}
	if err := unix.Mount(source, path, "", unix.MS_BIND, ""); err != nil {
		return fmt.Errorf("mount over %s: %w", path, err)
	}
	return nil
}
