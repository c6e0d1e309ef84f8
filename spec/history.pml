/*
 * Timelines, recovery by a majority, and changes of membership in one regional group
 * whose disks return to any earlier image. See history.md.
 *
 * Properties: only the history that the directory has registered grants, and two logs
 * of one timeline have one history.
 */

#define MARKER_TERM           1
#define MAJORITY_UNPROVEN     2
#define UNIQUE_TIMELINE       3
#define OWN_TIMELINE          4
#define JOIN_TIMELINE         5
#define LATER_TIMELINE_VOTE   6
#define LEAVE_DURABLY         7
#define RECORDED_MAJORITY     8
#define RECORD_CONFIRMED      9
#define RECORD_CURRENT        10
#define RECORD_REGISTERED     11
#define RECORD_BEFORE_SERVING 12
#define PROOF_MAJORITY        13
#define GUARD(name) (OMIT != name)

#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2))
#define IS_MAJORITY(set, voters) (2 * COUNT((set) & (voters)) > COUNT(voters))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* A term is only its timeline. Leaders start the even ones. An unproven member takes an
   odd one, which deposes its leader. index counts the entries of a timeline. */
typedef Disk {
  byte term, timeline, history, index;
  byte voters = FOUNDERS;
  /* The adopted directory. */
  byte registered, recorded = FOUNDERS
};

/* The last two are images: one that is saved during the run, and the initial state. */
#define SAVED 3
#define INITIAL 4
Disk disks[5];
byte saved_node = INITIAL;

/* Sets of nodes. A leader that is paused stays one. */
byte active_nodes = FOUNDERS, unproven_nodes, leaders = 1;

/* The directory. */
byte registered, recorded = FOUNDERS;

/* The first grant of the first history is a log entry, in runs without changes of voters. */
byte granted_index;
byte used_timelines, history_count, fault_count, change_count;
hidden byte n, highest_term;
hidden int is_unproven;

#define SELF disks[self]
#define FOLLOWS(n) (HAS(active_nodes, n) && disks[n].term == SELF.term && disks[n].timeline == SELF.term && disks[n].index == SELF.index)
#define FOLLOWERS (FOLLOWS(0) | FOLLOWS(1) << 1 | FOLLOWS(2) << 2)
#define CAN_COMMIT (HAS(leaders, self) && IS_MAJORITY(FOLLOWERS, SELF.voters))
#define IS_UNBARRED(n) (HAS(active_nodes & SELF.recorded, n) && disks[n].term != SELF.term)
#define HAS_BARRED_RECORD (2 * (IS_UNBARRED(0) + IS_UNBARRED(1) + IS_UNBARRED(2)) < COUNT(SELF.recorded))
#define IS_REGISTERED (SELF.registered == SELF.history)
#define IS_BEHIND(a, b) (disks[a].timeline < disks[b].timeline || disks[a].timeline == disks[b].timeline && disks[a].index < disks[b].index)
#define SUPPORTS(n) (!HAS(quorum, n) || HAS(active_nodes, n) && !IS_BEHIND(self, n))

inline copy_disk(from, to) {
  disks[to].term = disks[from].term; disks[to].timeline = disks[from].timeline; disks[to].history = disks[from].history;
  disks[to].index = disks[from].index; disks[to].voters = disks[from].voters;
  disks[to].registered = disks[from].registered; disks[to].recorded = disks[from].recorded
}

/* Raft repairs no conflict below the commit index within one timeline. */
inline replicate(to) {
  assert(disks[to].timeline != SELF.timeline || disks[to].history == SELF.history);
  copy_disk(self, to);
  unproven_nodes = unproven_nodes & ~BIT(to);
  leaders = leaders & ~BIT(to)
}

inline replicate_to_all(nodes) {
  for (n : 0 .. 2) {
    if
    :: HAS(nodes, n) && n != self -> replicate(n)
    :: else
    fi
  }
}

inline deactivate(node) {
  active_nodes = active_nodes & ~BIT(node); unproven_nodes = unproven_nodes & ~BIT(node); leaders = leaders & ~BIT(node)
}

inline restore_disk(image) {
  fault_count++;
  if
  :: !GUARD(MARKER_TERM) && disks[image].term > SELF.term -> leaders = leaders & ~BIT(self)
  :: else -> deactivate(self)
  fi;
  copy_disk(image, self)
}

/* An unproven candidate starts new_timeline, and commits the first entry of a history. */
inline elect(new_timeline) {
  highest_term = 0; is_unproven = (quorum & unproven_nodes) != 0;
  for (n : 0 .. 2) {
    if
    :: HAS(quorum, n) ->
      highest_term = MAX(highest_term, disks[n].term);
      is_unproven = is_unproven || disks[n].term > SELF.timeline || GUARD(LATER_TIMELINE_VOTE) && disks[n].timeline < SELF.timeline
    :: else
    fi
  }
  if
  :: !is_unproven ->
    /* Raft's terms depose the other leaders of this timeline. */
    for (n : 0 .. 2) { leaders = leaders & ~((disks[n].term == SELF.term) << n) }
    replicate_to_all(quorum); leaders = leaders | BIT(self)
  :: is_unproven && history_count < HISTORIES &&
     (new_timeline > highest_term && !(GUARD(UNIQUE_TIMELINE) && HAS(used_timelines, new_timeline / 2)) ||
      new_timeline == highest_term && new_timeline > SELF.timeline && !GUARD(OWN_TIMELINE)) ->
    history_count++; used_timelines = used_timelines | BIT(new_timeline / 2);
    SELF.term = new_timeline; SELF.timeline = new_timeline; SELF.history = history_count; SELF.index = 0;
    unproven_nodes = unproven_nodes & ~BIT(self); leaders = leaders | BIT(self);
    if
    :: GUARD(LEAVE_DURABLY) -> replicate_to_all(quorum)
    :: else -> registered = SELF.history
    fi
  :: else
  fi
}

proctype Candidate(byte self, quorum) {
#define MAY_CAMPAIGN (!HAS(leaders, self) && HAS(SELF.voters, self) && (quorum & ~SELF.voters) == 0 && IS_MAJORITY(quorum, SELF.voters) && SUPPORTS(0) && SUPPORTS(1) && SUPPORTS(2))
end:
  do
  :: d_step { MAY_CAMPAIGN -> elect(2) }
  :: d_step { MAY_CAMPAIGN && HISTORIES >= 2 -> elect(4) }
  :: d_step { MAY_CAMPAIGN && HISTORIES >= 3 -> elect(6) }
  od
}

/* The steps of self that involve peer. */
proctype Replication(byte self, peer) {
  byte followers;
end:
  do
  :: d_step {
      HAS(leaders, self) && HAS(SELF.voters, peer) && HAS(active_nodes, peer) && disks[peer].term <= SELF.term ->
      if
      :: GUARD(JOIN_TIMELINE) && disks[peer].timeline < SELF.term -> deactivate(peer)
      :: else -> replicate(peer)
      fi
    }
  :: d_step { /* An unproven leader passes on its term, but no entry. */
      CHANGES == 0 && HAS(leaders, self) && HAS(active_nodes, peer) && disks[peer].term < SELF.term ->
      disks[peer].term = SELF.term; leaders = leaders & ~BIT(peer)
    }
  :: d_step { /* The group commits a rejoin entry without peer. */
      HAS(SELF.voters, peer) && !HAS(active_nodes, peer) && disks[peer].term <= SELF.term && CAN_COMMIT ->
      replicate(peer); active_nodes = active_nodes | BIT(peer)
    }
  :: d_step { /* peer recovers by all replies: one of two voters proves the history. */
      !GUARD(PROOF_MAJORITY) && SELF.voters == (BIT(self) | BIT(peer)) && HAS(active_nodes & ~unproven_nodes, self) && SELF.term == SELF.timeline &&
      !HAS(active_nodes, peer) && disks[peer].term <= SELF.term && !IS_BEHIND(self, peer) ->
      replicate(peer); active_nodes = active_nodes | BIT(peer)
    }
  :: d_step { /* peer is removed, or is promoted after it has caught up. */
      change_count < CHANGES && CAN_COMMIT && (!IS_REGISTERED || SELF.voters == SELF.recorded) &&
      (HAS(SELF.voters, peer) || disks[peer].term <= SELF.term) ->
      change_count++; followers = FOLLOWERS & SELF.voters | BIT(peer) & ~SELF.voters;
      SELF.voters = SELF.voters ^ BIT(peer); SELF.index++;
      replicate_to_all(followers); active_nodes = active_nodes | followers; followers = 0
    }
  od
}

proctype Member(byte self) {
  byte followers;
end:
  do
  :: d_step { saved_node == INITIAL && fault_count < FAULTS && SELF.timeline + SELF.index > 0 -> saved_node = self; copy_disk(self, SAVED) }
  :: d_step { fault_count < FAULTS -> restore_disk(self) }
  :: d_step { fault_count < FAULTS -> restore_disk(INITIAL) }
  :: d_step { fault_count < FAULTS && saved_node == self -> restore_disk(SAVED) }
  :: d_step { HAS(leaders, self) -> leaders = leaders & ~BIT(self) }
  :: d_step { /* Recovery by a majority. Its conditions only avoid needless ones. */
      !HAS(active_nodes, self) && HAS(SELF.voters, self) ->
      active_nodes = active_nodes | BIT(self);
      if
      :: GUARD(MAJORITY_UNPROVEN) -> unproven_nodes = unproven_nodes | BIT(self); SELF.term = SELF.term | 1
      :: else
      fi
    }

  :: d_step { CAN_COMMIT -> /* Adopt the directory. */
      followers = FOLLOWERS & SELF.voters; SELF.registered = registered; SELF.recorded = recorded; replicate_to_all(followers); followers = 0
    }
  :: d_step {
      CAN_COMMIT && (IS_REGISTERED || !GUARD(RECORD_REGISTERED)) && (SELF.registered == registered || !GUARD(RECORD_CURRENT)) ->
      recorded = SELF.voters
    }
  :: d_step { /* The wait for earlier grants starts now, so no other history may grant from here on. */
      CAN_COMMIT && !IS_REGISTERED && SELF.registered == registered && (SELF.recorded == recorded || !GUARD(RECORD_CONFIRMED)) &&
      (IS_MAJORITY(FOLLOWERS, SELF.recorded) || HAS_BARRED_RECORD || !GUARD(RECORDED_MAJORITY)) ->
      registered = SELF.history
    }
  :: d_step { /* Grant. */
      CAN_COMMIT && IS_REGISTERED && (COUNT(SELF.voters ^ SELF.recorded) <= 1 || !GUARD(RECORD_BEFORE_SERVING)) ->
      assert(SELF.history == registered && (registered != 0 || SELF.index >= granted_index));
      if
      :: registered == 0 && granted_index == 0 && CHANGES == 0 ->
        followers = FOLLOWERS; SELF.index++; granted_index = SELF.index; replicate_to_all(followers); followers = 0
      :: else
      fi
    }
  od
}

init {
  byte node;
  atomic {
    for (node : 0 .. 2) {
      run Member(node); run Replication(node, (node + 1) % 3); run Replication(node, (node + 2) % 3);
      run Candidate(node, BIT(node)); run Candidate(node, 7 & ~BIT((node + 1) % 3)); run Candidate(node, 7 & ~BIT((node + 2) % 3))
    }
  }
}
