/*
 * The epoch boundary together with the view change, for n = 4 and f = 1.
 *
 * Three members are correct. The fourth signs anything and leads every view, so a quorum is any
 * two correct members. Votes are never removed, and a member acts on them at any later time or
 * never, which covers loss, delay, reordering and replay.
 *
 * Slot 1 runs through VIEWS views of the old epoch and decides ORDINARY or BOUNDARY. The old
 * epoch is taken to have a commit certificate for slot 2 from the start, as its pipeline allows.
 * The new epoch has its own one as soon as the boundary head has a quorum of cosignatures. Members
 * never stop voting in the old epoch, which only adds executions.
 *
 * Property: correct members execute the same batch in each slot.
 *
 * Mutants:
 *   IGNORE_PREPARED            a backup accepts any batch in a new view
 *   LOWEST_VIEW_WINS           the new view takes the prepared certificate of the lowest view
 *   CERTIFICATE_WITHOUT_EPOCH  a commit certificate of the old epoch is valid in the new one
 *   EXECUTE_PAST_BOUNDARY      a member executes the old epoch's slots after the boundary
 */

#define VIEWS 3

#define NONE 0
#define ORDINARY 1
#define BOUNDARY 2
#define OLD_EPOCH 1
#define NEW_EPOCH 2

typedef Member {
	byte view;
	byte prepared[VIEWS];  /* the batch of its prepare vote in slot 1 */
	byte committed[VIEWS]; /* the batch of its commit vote in slot 1 */
	byte executed          /* the batch that it executed, and so cosigned, in slot 1 */
}

Member members[3];
byte firstExecuted[2]; /* by slot - 1 */

#define hasQuorum(field, value) \
	((members[0].field == value) + (members[1].field == value) + (members[2].field == value) >= 2)
#define self members[_pid]

inline checkAgreement(slot, value) {
	assert(firstExecuted[slot - 1] == NONE || firstExecuted[slot - 1] == value);
	firstExecuted[slot - 1] = value
}

/* Sets isJustified if some NewView for self.view lets a backup prepare batch. */
inline checkNewView(batch) {
	isJustified = (self.view == 0);
	for (omitted : 0 .. 2) {
		a = (omitted + 1) % 3;
		b = (omitted + 2) % 3;
		isSelected = true; /* without a certificate the leader may propose any batch */
		for (i : 0 .. VIEWS - 2) {
#ifdef LOWEST_VIEW_WINS
			v = VIEWS - 2 - i;
#else
			v = i;
#endif
			/* The faulty member includes a certificate only if it is for batch. */
			if
			:: v < self.view && hasQuorum(prepared[v], batch) -> isSelected = true
			:: else ->
				if
				:: v < self.view && (members[a].committed[v] != NONE || members[b].committed[v] != NONE) ->
#ifdef IGNORE_PREPARED
					skip
#else
					isSelected = false
#endif
				:: else
				fi
			fi
		}
		isJustified = isJustified || (isSelected && members[a].view >= self.view && members[b].view >= self.view)
	}
	omitted = 0; a = 0; b = 0; i = 0; v = 0; isSelected = false
}

inline prepareBatch(batch) {
	d_step {
		self.prepared[self.view] == NONE;
		checkNewView(batch);
		self.prepared[self.view] = (isJustified -> batch : NONE);
		isJustified = false
	}
}

inline executeBatch(batch) {
	d_step {
		self.executed == NONE &&
			(hasQuorum(committed[0], batch) || hasQuorum(committed[1], batch) || hasQuorum(committed[2], batch));
		checkAgreement(1, batch);
		self.executed = batch
	}
}

active [3] proctype runMember() {
	byte omitted, a, b, i, v;
	bool isJustified, isSelected;
end:
	do
	:: prepareBatch(ORDINARY)
	:: prepareBatch(BOUNDARY)
	:: d_step {
		self.prepared[self.view] != NONE && hasQuorum(prepared[self.view], self.prepared[self.view]);
		self.committed[self.view] = self.prepared[self.view]
	}
	:: d_step { self.view < VIEWS - 1; self.view++ }
	:: executeBatch(ORDINARY)
	:: executeBatch(BOUNDARY)

	/* Slot 2. A member that has not executed the boundary fetches it from the committed log. */
	:: d_step { self.executed == ORDINARY; checkAgreement(2, OLD_EPOCH) }
	:: d_step { hasQuorum(executed, BOUNDARY); checkAgreement(1, BOUNDARY); checkAgreement(2, NEW_EPOCH) }
#ifdef CERTIFICATE_WITHOUT_EPOCH
	:: d_step { hasQuorum(executed, BOUNDARY); checkAgreement(2, OLD_EPOCH) }
#endif
#ifdef EXECUTE_PAST_BOUNDARY
	:: d_step { self.executed == BOUNDARY; checkAgreement(2, OLD_EPOCH) }
#endif
	od
}
