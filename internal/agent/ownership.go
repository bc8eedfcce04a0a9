package agent

import (
	"errors"
	"io/fs"
	"os"
	"os/user"
	"strconv"
	"syscall"
)

// An ownership is the user and group of a file or a process.
type ownership struct{ userID, groupID int }

func getOwnership(info fs.FileInfo) ownership {
	status, _ := info.Sys().(*syscall.Stat_t)
	return ownership{int(status.Uid), int(status.Gid)}
}

// isPrivileged reports whether userID can already do all that the agent can.
func isPrivileged(userID int) bool {
	return userID == 0 || userID == os.Geteuid() && !getUserNamespace().users.isAmbiguous(userID)
}

// lookupOwnership resolves a user and a group, each a name or a numeric ID. An empty one has its default.
func lookupOwnership(userName, groupName string, defaults ownership) (ownership, error) {
	result := defaults
	var userErr, groupErr error
	if userName != "" {
		if result.userID, userErr = lookupUserID(userName); userErr == nil {
			userErr = getUserNamespace().users.checkMapped("user", result.userID)
		}
	}
	if groupName != "" {
		if result.groupID, groupErr = lookupGroupID(groupName); groupErr == nil {
			groupErr = getUserNamespace().groups.checkMapped("group", result.groupID)
		}
	}
	return result, errors.Join(userErr, groupErr)
}

func lookupUserID(name string) (int, error) {
	if id, err := strconv.ParseUint(name, 10, 32); err == nil {
		return int(id), nil
	}
	account, err := user.Lookup(name)
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(account.Uid)
}

func lookupGroupID(name string) (int, error) {
	if id, err := strconv.ParseUint(name, 10, 32); err == nil {
		return int(id), nil
	}
	group, err := user.LookupGroup(name)
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(group.Gid)
}
