package reconcile

import (
	"container/list"
	"strings"

	"github.com/lomafreight/septet/schema"
)

// getNamespace returns the empty string for a service that has none.
func getNamespace(name schema.InstanceName) string {
	_, namespace, _ := strings.Cut(name.Service, ".")
	return namespace
}

// A recordQueue serves namespaces round robin, and the records of one namespace in order. The zero value is empty.
type recordQueue struct {
	// turns holds a non-empty list of records for each key of turnsByNamespace.
	turns            list.List
	turnsByNamespace map[string]*list.Element
}

func (q *recordQueue) isEmpty() bool { return q.turns.Len() == 0 }

func (q *recordQueue) addRecord(rec *record) {
	namespace := getNamespace(rec.name)
	if q.turnsByNamespace == nil {
		q.turnsByNamespace = map[string]*list.Element{}
	}
	if q.turnsByNamespace[namespace] == nil {
		q.turnsByNamespace[namespace] = q.turns.PushBack(list.New())
	}
	rec.element = q.turnsByNamespace[namespace].Value.(*list.List).PushBack(rec)
}

func (q *recordQueue) removeRecord(rec *record) {
	namespace := getNamespace(rec.name)
	turn := q.turnsByNamespace[namespace]
	records := turn.Value.(*list.List)
	records.Remove(rec.element)
	if rec.element = nil; records.Len() == 0 {
		q.turns.Remove(turn)
		delete(q.turnsByNamespace, namespace)
	}
}

// selectNextRecord returns the first record of the next namespace, and leaves it queued. The queue must not be empty.
func (q *recordQueue) selectNextRecord() *record {
	turn := q.turns.Front()
	q.turns.MoveToBack(turn)
	return turn.Value.(*list.List).Front().Value.(*record)
}

func (q *recordQueue) listRecords() (records []*record) {
	for turn := q.turns.Front(); turn != nil; turn = turn.Next() {
		for element := turn.Value.(*list.List).Front(); element != nil; element = element.Next() {
			records = append(records, element.Value.(*record))
		}
	}
	return records
}
