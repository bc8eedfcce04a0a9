package agent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"
)

// A child inherits every descriptor, and execve(2) closes them. Each close waits for the flush of a FUSE volume, so no process
// can be started while a file is open on one that hangs. The reload server is a child that the agent starts before it opens any
// workload's file, and that starts the reload commands.
//
// For each command, the agent sends one byte on the control socket, with a new socket and the directory. That socket carries
// a reloadRequest, and a reloadResult in return. The command is killed when the agent's output on it ends.

const (
	// reloadServerName is the only argument of the reload server.
	reloadServerName = "septet-reload-server"
	// reloadControlDescriptor is that of the first element of exec.Cmd.ExtraFiles.
	reloadControlDescriptor = 3
	// reloadResultTimeout bounds the wait for the result of a command that has been killed.
	reloadResultTimeout = 5 * time.Second
)

type reloadRequest struct{ Arguments, Environment [][]byte }

// A reloadResult has an empty Error if the command has succeeded.
type reloadResult struct{ Error string }

// A reloadServer is the agent's handle of that process, which ends with the agent's.
type reloadServer struct {
	mutex sync.Mutex
	// control is nil before the start.
	control *net.UnixConn
}

// sharedReloadServer serves every agent of this process.
var sharedReloadServer reloadServer

// start does nothing if the server has been started.
func (s *reloadServer) start() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.control != nil {
		return nil
	}
	return s.startLocked()
}

func (s *reloadServer) startLocked() error {
	executable, err := findOwnExecutable()
	if err != nil {
		return err
	}
	control, remote, err := createSocketPair()
	if err != nil {
		return err
	}
	defer remote.Close()
	// Its own process group keeps a terminal's signals from it.
	command := &exec.Cmd{Path: executable, Args: []string{reloadServerName}, ExtraFiles: []*os.File{remote}, SysProcAttr: &syscall.SysProcAttr{Setpgid: true}}
	if err := command.Start(); err != nil {
		return errors.Join(err, control.Close())
	}
	go func() { _ = command.Wait() }() // The next command notices its end.
	s.control = control
	return nil
}

// sendDescriptors starts the server if it is not running.
func (s *reloadServer) sendDescriptors(socket, directory *os.File) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	send := func() error {
		_ = s.control.SetWriteDeadline(time.Now().Add(reloadTimeout)) // It fails only if the write does.
		_, _, err := s.control.WriteMsgUnix([]byte{0}, syscall.UnixRights(int(socket.Fd()), int(directory.Fd())), nil)
		return err
	}
	if s.control != nil {
		if send() == nil {
			return nil
		}
		s.control.Close()
		s.control = nil
	}
	if err := s.startLocked(); err != nil {
		return err
	}
	return send()
}

// runCommand runs arguments in directory, and kills the command when ctx is done.
func (s *reloadServer) runCommand(ctx context.Context, directory *os.File, arguments []string) error {
	result, err := s.callServer(ctx, directory, arguments)
	if err != nil {
		return fmt.Errorf("reload command: call the process %s: %w", reloadServerName, err)
	}
	if result.Error != "" {
		return errors.New(result.Error)
	}
	return nil
}

func (s *reloadServer) callServer(ctx context.Context, directory *os.File, arguments []string) (result reloadResult, err error) {
	connection, remote, err := createSocketPair()
	if err != nil {
		return result, err
	}
	defer connection.Close()
	if err := errors.Join(s.sendDescriptors(remote, directory), remote.Close()); err != nil {
		return result, err
	}
	defer context.AfterFunc(ctx, func() { // Both calls fail only if the connection has ended.
		_ = connection.CloseWrite()
		_ = connection.SetDeadline(time.Now().Add(reloadResultTimeout))
	})()
	request := reloadRequest{convertAll[[]byte](arguments), convertAll[[]byte](append(os.Environ(), "PWD="+directory.Name()))}
	if err := json.NewEncoder(connection).Encode(request); err != nil {
		return result, err
	}
	err = json.NewDecoder(connection).Decode(&result)
	return result, err
}

// convertAll converts between strings and bytes, since JSON keeps only the strings that are valid UTF-8.
func convertAll[To, From string | []byte](values []From) []To {
	converted := make([]To, len(values))
	for index, value := range values {
		converted[index] = To(value)
	}
	return converted
}

// createSocketPair returns the two ends of a stream. The second is for another process.
func createSocketPair() (*net.UnixConn, *os.File, error) {
	syscall.ForkLock.RLock()
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(descriptors[0])
		syscall.CloseOnExec(descriptors[1])
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	remote := os.NewFile(uintptr(descriptors[1]), "socket")
	local, err := adoptSocket(descriptors[0])
	if err != nil {
		return nil, nil, errors.Join(err, remote.Close())
	}
	return local, remote, nil
}

// adoptSocket takes over descriptor, which is that of a Unix socket.
func adoptSocket(descriptor int) (*net.UnixConn, error) {
	file := os.NewFile(uintptr(descriptor), "socket")
	defer file.Close()
	connection, err := net.FileConn(file)
	socket, _ := connection.(*net.UnixConn)
	return socket, err
}

// serveReloadCommands is the main function of the reload server. It returns once the agent and all commands have ended.
func serveReloadCommands() {
	control, err := adoptSocket(reloadControlDescriptor)
	if err != nil {
		return
	}
	var commands sync.WaitGroup
	defer commands.Wait()
	defer control.Close()
	rights := make([]byte, syscall.CmsgSpace(2*4))
	for {
		count, rightsLength, _, _, err := control.ReadMsgUnix(make([]byte, 1), rights)
		if err != nil || count == 0 {
			return
		}
		var descriptors []int
		if messages, _ := syscall.ParseSocketControlMessage(rights[:rightsLength]); len(messages) > 0 {
			descriptors, _ = syscall.ParseUnixRights(&messages[0])
		}
		if len(descriptors) == 2 {
			commands.Go(func() { serveReloadCommand(descriptors[0], descriptors[1]) })
		} else if len(descriptors) == 1 { // The process has reached its limit of open files.
			_ = syscall.Close(descriptors[0])
		}
	}
}

// serveReloadCommand takes over both descriptors. The agent reports a connection that ends without a result.
func serveReloadCommand(socketDescriptor, directoryDescriptor int) {
	directory := os.NewFile(uintptr(directoryDescriptor), "directory")
	defer directory.Close()
	connection, err := adoptSocket(socketDescriptor)
	if err != nil {
		return
	}
	defer connection.Close()
	var request reloadRequest
	if json.NewDecoder(connection).Decode(&request) != nil {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		_, _ = io.Copy(io.Discard, connection)
		cancel()
	}()
	var result reloadResult
	if err := runInProcessGroup(ctx, directory, convertAll[string](request.Arguments), convertAll[string](request.Environment)); err != nil {
		result.Error = err.Error()
	}
	_ = json.NewEncoder(connection).Encode(result)
}
