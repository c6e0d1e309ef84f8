/*
 * Recovery of three Raft members from restarts, reboots, restored disks and a
 * replaced machine: the rules of internal/consensus/recovery. See README.md.
 *
 * Property: a leader whose history is proven commits nothing that conflicts with
 * an earlier commit, however many disks are restored.
 */

/* OMIT names the guard that a run removes. */
#define ALL_REPLIES         1
#define SECOND_ROUND        2
#define ADOPT_TERM          3
#define VOTE_FLOOR          4
#define REJOIN_COMMIT       5
#define MARKER_POSITION     6
#define MARKER_RECOVERED    7
#define MARKER_FLOOR        8
#define MARKER_UNPROVEN     9
#define INCARNATION_ROUNDS  10
#define INCARNATION_REJOIN  11
#define INCARNATION_WITNESS 12
#define UNPROVEN_MAJORITY   13
#define UNPROVEN_FLOOR      14
#define UNPROVEN_TERM       15
#define UNPROVEN_VOTE       16
#define UNPROVEN_FOLLOWER   17
#define GUARD(name) (OMIT != name)

#define BIT(n) (1 << (n))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define CONTAINS(set, subset) (((set) & (subset)) == (subset))
/* A position packs a term and an index, so that numbers compare as Raft compares logs. */
#define INDEX_LIMIT 8
#define REPORTED_LAST(n) MAX(last[n], proposed_last[n])
#define IS_SUPERSEDED (has_marker[0] && known_incarnation[0] < MAX(known_incarnation[1], known_incarnation[2]))
#define IS_CURRENT(n) (has_marker[n] && !is_unproven[n] && (last[n] >= vote_floor[n] || !GUARD(UNPROVEN_FLOOR)))

/* The disk. A log is a set of entries, each of which is one bit. */
byte term[3], entries[3], last[3];

/* The marker. has_marker is false if it is missing, or is ahead of the disk. Only
   member 0 changes machines, so only its incarnation is modeled. */
bool has_marker[3] = true, is_unproven[3];
byte vote_floor[3], known_incarnation[3];

/* The process. A leader's newest entry is on its disk once it has acknowledged it itself. */
bool is_active[3] = true, is_leader[3];
byte proposed_entries[3], proposed_last[3], acknowledgements[3];
/* replies is a set of members. A rejoin entry is one bit, or 0. */
byte replies[3], reply_term[3], reply_last[3], rejoin_entry[3];
bool reply_lacks_proof[3];

/* The stopped machine that member 0 has left, with its disk and its valid marker. */
bool has_old_machine, old_is_unproven;
byte old_term, old_entries, old_last, old_floor, old_incarnation;

byte committed, entry_count, election_count, fault_count;

inline forget_leadership(n) {
  is_leader[n] = false; proposed_entries[n] = 0; proposed_last[n] = 0; acknowledgements[n] = 0
}

inline step_down(n) {
  if
  :: is_leader[n] -> entries[n] = proposed_entries[n]; last[n] = proposed_last[n]; forget_leadership(n)
  :: else
  fi
}

inline start_round(n) {
  replies[n] = 0; reply_term[n] = 0; reply_last[n] = 0; reply_lacks_proof[n] = false
}

/* The model has only the second round. A process that missed the first cannot answer it. */
inline invalidate_round(n) {
  if
  :: GUARD(SECOND_ROUND) && !CONTAINS(replies[n], BIT(self)) -> start_round(n)
  :: else
  fi
}

inline restart_process() {
  fault_count++;
  is_active[self] = false; rejoin_entry[self] = 0;
  forget_leadership(self); start_round(self);
  invalidate_round(peer); invalidate_round(third)
}

inline restore_disk(keeps_marker) {
  term[self] = 0; entries[self] = 0; last[self] = 0;
  if
  :: keeps_marker
  :: else -> has_marker[self] = !GUARD(MARKER_RECOVERED); is_unproven[self] = false; vote_floor[self] = 0; known_incarnation[self] = 0
  fi;
  restart_process()
}

inline activate(n) {
  is_active[n] = true; has_marker[n] = true; rejoin_entry[n] = 0; start_round(n)
}

inline share_incarnation(from, to) {
  known_incarnation[to] = MAX(known_incarnation[to], known_incarnation[from])
}

inline claim_incarnation() {
  if
  :: self == 0 && known_incarnation[0] == 0 -> known_incarnation[0] = MAX(known_incarnation[1], known_incarnation[2]) + 1
  :: else
  fi
}

inline append_entry(n) {
  proposed_entries[n] = proposed_entries[n] | BIT(entry_count);
  proposed_last[n] = term[n] * INDEX_LIMIT + proposed_last[n] % INDEX_LIMIT + 1;
  acknowledgements[n] = 0;
  entry_count++
}

/* Member n learns that self has committed its rejoin entry. */
inline complete_rejoin(n) {
  if
  :: (rejoin_entry[n] & proposed_entries[self]) != 0 ->
    term[n] = MAX(term[n], term[self]);
    vote_floor[n] = proposed_last[self];
    is_unproven[n] = false;
    share_incarnation(self, n);
    activate(n)
  :: else
  fi
}

/* Member n syncs the log of the leader self. The second acknowledgement commits it. */
inline acknowledge(n) {
  term[n] = term[self]; entries[n] = proposed_entries[self]; last[n] = proposed_last[self];
  if
  :: GUARD(INCARNATION_REJOIN) && (rejoin_entry[0] & entries[n]) != 0 -> share_incarnation(0, n)
  :: else
  fi;
  if
  :: acknowledgements[self] != 0 && !is_unproven[self] ->
    assert(CONTAINS(entries[n], committed) || CONTAINS(committed, entries[n]));
    committed = committed | entries[n]
  :: else
  fi;
  if
  :: acknowledgements[self] != 0 || !GUARD(REJOIN_COMMIT) -> complete_rejoin(peer); complete_rejoin(third)
  :: else
  fi;
  acknowledgements[self] = acknowledgements[self] | BIT(n)
}

/* Members that never change machines are interchangeable, so the first election names them. */
#define IS_CANONICAL_ELECTION (election_count > 0 || self != 1 && peer != 2 && (MOVES || third == 0))
#define MAY_FAIL (is_first && fault_count < FAULTS)
#define AWAITS(n) (is_leader[self] && proposed_last[self] / INDEX_LIMIT == term[self] && !CONTAINS(acknowledgements[self], BIT(n)))
#define HAS_COMMITTED(n) ((acknowledgements[n] & (acknowledgements[n] - 1)) != 0)

/* The steps of self that involve peer. One of a member's two processes has is_first,
   and also takes the steps that involve no other member. */
proctype Member(byte self, peer, third; bool is_first) {
end:
  do
  /* Raft. */
  :: d_step {
      election_count < ELECTIONS && IS_CANONICAL_ELECTION &&
      is_active[self] && is_active[peer] && !is_leader[self] && last[self] >= last[peer] &&
      (last[self] >= MAX(vote_floor[self], vote_floor[peer]) || !GUARD(VOTE_FLOOR)) ->
      election_count++;
      step_down(peer);
      term[self] = MAX(term[self], term[peer]) + 1; term[peer] = term[self];
      is_unproven[self] = is_unproven[self] || GUARD(UNPROVEN_VOTE) && is_unproven[peer];
      is_leader[self] = true; proposed_entries[self] = entries[self]; proposed_last[self] = last[self]
    }
  :: d_step { is_first && is_leader[self] && !AWAITS(self) && entry_count < ENTRIES -> append_entry(self) }
  :: d_step { is_first && AWAITS(self) -> acknowledge(self) }
  :: d_step {
      AWAITS(peer) && is_active[peer] && term[peer] <= term[self] ->
      step_down(peer);
      is_unproven[peer] = is_unproven[self] && (is_unproven[peer] || GUARD(UNPROVEN_FOLLOWER));
      acknowledge(peer)
    }
  /* The state machine handles an unproven history, so lost commits no longer matter. */
  :: d_step { is_first && is_unproven[self] && HAS_COMMITTED(self) -> is_unproven[self] = false; committed = proposed_entries[self] }

  /* Faults. A reboot with an intact disk allows no more than one with a restored disk. */
  :: d_step {
      MAY_FAIL ->
      restart_process();
      vote_floor[self] = (GUARD(MARKER_FLOOR) -> vote_floor[self] : 0);
      is_unproven[self] = GUARD(MARKER_UNPROVEN) && is_unproven[self]
    }
  :: d_step {
      MAY_FAIL ->
      if
      :: MOVES && self == 0 && has_marker[0] && !has_old_machine ->
        has_old_machine = true; old_term = term[0]; old_entries = entries[0]; old_last = last[0];
        old_floor = vote_floor[0]; old_is_unproven = is_unproven[0]; old_incarnation = known_incarnation[0]
      :: else
      fi;
      restore_disk(!GUARD(MARKER_POSITION))
    }
  :: d_step {
      MAY_FAIL && self == 0 && has_old_machine ->
      has_old_machine = false; has_marker[0] = true; term[0] = old_term; entries[0] = old_entries; last[0] = old_last;
      vote_floor[0] = old_floor; is_unproven[0] = old_is_unproven; known_incarnation[0] = old_incarnation;
      restart_process()
    }

  /* The marker, with one other member that knows of no later incarnation. */
  :: d_step {
      !is_active[self] && has_marker[self] && (has_marker[peer] || !GUARD(INCARNATION_WITNESS)) &&
      (third == 0 || known_incarnation[self + peer] <= known_incarnation[0]) ->
      activate(self)
    }
  /* Member 0 learns that it is superseded. */
  :: d_step {
      self == 0 && has_marker[0] && known_incarnation[peer] > known_incarnation[0] ->
      has_marker[0] = false; is_active[0] = false; known_incarnation[0] = 0; step_down(0)
    }

  /* The replies of every other member. */
  :: d_step {
      !has_marker[self] && !CONTAINS(replies[self], BIT(peer)) &&
      (peer != 0 || !IS_SUPERSEDED) ->
      claim_incarnation();
      if
      :: self == 0 && GUARD(INCARNATION_ROUNDS) -> share_incarnation(0, peer)
      :: self != 0 -> share_incarnation(peer, self)
      :: else
      fi;
      reply_term[self] = MAX(reply_term[self], term[peer]);
      reply_last[self] = MAX(reply_last[self], REPORTED_LAST(peer));
      reply_lacks_proof[self] = reply_lacks_proof[self] || !IS_CURRENT(peer);
      if
      :: replies[self] != 0 || !GUARD(ALL_REPLIES) ->
        is_unproven[self] = GUARD(UNPROVEN_MAJORITY) && reply_lacks_proof[self];
        term[self] = (GUARD(ADOPT_TERM) -> MAX(term[self], reply_term[self]) : term[self]);
        term[self] = term[self] + (GUARD(UNPROVEN_TERM) && is_unproven[self]);
        vote_floor[self] = reply_last[self];
        activate(self)
      :: else -> replies[self] = BIT(peer)
      fi
    }
  /* A later round lowers a floor that no log reaches. */
  :: d_step {
      is_first && is_active[self] && !IS_SUPERSEDED && vote_floor[self] > MAX(last[self], MAX(REPORTED_LAST(peer), REPORTED_LAST(third))) ->
      if
      :: !IS_CURRENT(self) && !(IS_CURRENT(peer) && IS_CURRENT(third)) ->
        is_unproven[self] = true; term[self] = MAX(term[self], MAX(term[peer], term[third])) + 1
      :: else
      fi;
      vote_floor[self] = MAX(REPORTED_LAST(peer), REPORTED_LAST(third))
    }

  /* The leader peer appends a rejoin entry. */
  :: d_step {
      !has_marker[self] && rejoin_entry[self] == 0 && is_leader[peer] && entry_count < ENTRIES ->
      claim_incarnation();
      rejoin_entry[self] = BIT(entry_count);
      append_entry(peer)
    }
  od
}

init {
  atomic {
    run Member(0, 1, 2, true); run Member(0, 2, 1, false);
    run Member(1, 0, 2, true); run Member(1, 2, 0, false);
    run Member(2, 0, 1, true); run Member(2, 1, 0, false)
  }
}
