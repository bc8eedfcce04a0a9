package agent

import (
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"sync"
)

// defaultOverflowID is the kernel's default of overflowuid and overflowgid.
const defaultOverflowID = 65534

// A userNamespace has the IDs that the agent can tell apart. In a container that can be a small part of the machine's.
type userNamespace struct{ users, groups idMap }

// An idMap is the content of /proc/self/uid_map or gid_map.
type idMap struct {
	ranges []idRange
	// overflowID is what the kernel reports for every process and file whose ID is in no range.
	overflowID int
}

type idRange struct{ firstID, count int64 }

var getUserNamespace = sync.OnceValue(func() userNamespace {
	return userNamespace{loadIDMap("uid"), loadIDMap("gid")}
})

// loadIDMap returns the complete map on a system that has no user namespaces.
func loadIDMap(kind string) idMap {
	text, err := os.ReadFile("/proc/self/" + kind + "_map")
	if err != nil {
		return idMap{ranges: []idRange{{0, math.MaxUint32}}}
	}
	overflowText, _ := os.ReadFile("/proc/sys/kernel/overflow" + kind) // A container may hide it.
	return parseIDMap(string(text), string(overflowText))
}

func parseIDMap(text, overflowText string) idMap {
	var m idMap
	if _, err := fmt.Sscan(overflowText, &m.overflowID); err != nil {
		m.overflowID = defaultOverflowID
	}
	for line := range strings.Lines(text) {
		var mapped idRange
		if _, err := fmt.Sscan(line, &mapped.firstID, new(int64), &mapped.count); err == nil {
			m.ranges = append(m.ranges, mapped)
		}
	}
	return m
}

// isAmbiguous reports whether id also stands for the IDs that m lacks.
func (m idMap) isAmbiguous(id int) bool {
	var mappedCount int64
	for _, mapped := range m.ranges {
		mappedCount += mapped.count
	}
	return id == m.overflowID && mappedCount < math.MaxUint32
}

// checkMapped fails if no process or file can have id in the agent's view.
func (m idMap) checkMapped(kind string, id int) error {
	if slices.ContainsFunc(m.ranges, func(mapped idRange) bool {
		return mapped.firstID <= int64(id) && int64(id)-mapped.firstID < mapped.count
	}) {
		return nil
	}
	return fmt.Errorf("%s ID %d does not exist in the agent's user namespace", kind, id)
}

// checkUnambiguous fails if caller would match every process from outside the namespace.
func (n userNamespace) checkUnambiguous(caller ownership) error {
	var userErr, groupErr error
	const format = "the agent's user namespace reports %s ID %d for every process whose own ID it does not map; select another"
	if n.users.isAmbiguous(caller.userID) {
		userErr = fmt.Errorf(format, "user", caller.userID)
	}
	if n.groups.isAmbiguous(caller.groupID) {
		groupErr = fmt.Errorf(format, "group", caller.groupID)
	}
	return errors.Join(userErr, groupErr)
}
