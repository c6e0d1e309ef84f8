/* Two namespaces take disjoint ranges of tokens from one cursor in the global log.
 *
 * Each has an owner, which may apply its directory late.
 * The log may lose any number of entries. It then keeps only an owner whose range it still knows, and the
 * grants of the other namespace stay live until the recovery has waited.
 *
 * Properties: no two live grants share a token, and the tokens of a namespace's owners rise.
 */

#define TOKEN_CURSOR     1 /* A range starts at the cursor, not at its namespace's previous limit. */
#define CURSOR_BOUND     2 /* The cursor stays within LEAD of the wall clock. */
#define CURSOR_RECOVERED 3 /* A recovering log assigns no range. */
#define TOKEN_RESERVE    4 /* An owner issues no token above its range. */
#define CLOCK_FLOOR      5 /* A recovery raises the cursor above every range that the wall clock has allowed. */
#define MOVE_REVISION    6 /* A planned move keeps the range, and continues from the revision at the freeze. */
#define HAS(guard) (OMIT != guard)

#define LEAD 2

/* The global log. */
byte cursor, rangeFloor[2], rangeLimit[2];
bool isRecovering, hasRecovered, hasOwner[2] = true;

/* The owners. A former owner's grants have expired, so only the last token that it issued matters. */
byte revision[2], ownerLimit[2], lastToken[2];
/* Bit i is set if the namespace may have a live grant with token i. */
short liveTokens[2];
byte highestClock;

inline cutRange(n) {
  rangeFloor[n] = (HAS(TOKEN_CURSOR) || hasRecovered -> cursor : rangeLimit[n]);
  if
  :: rangeLimit[n] = rangeFloor[n] + 1
  :: cursor + 2 <= highestClock + LEAD -> rangeLimit[n] = rangeFloor[n] + 2
  fi;
  cursor = (rangeLimit[n] > cursor -> rangeLimit[n] : cursor)
}

inline applyRange(n) {
  revision[n] = (rangeFloor[n] > revision[n] -> rangeFloor[n] : revision[n]);
  ownerLimit[n] = rangeLimit[n]
}

#define mayCutRange ((cursor < highestClock + LEAD || !HAS(CURSOR_BOUND) && cursor < 8) && \
                     (!isRecovering || !HAS(CURSOR_RECOVERED)))

active [2] proctype namespace() {
end:
  do
  /* The log replaces the range of a table in use. */
  :: atomic { hasOwner[_pid] && mayCutRange -> cutRange(_pid) }
  :: atomic { hasOwner[_pid] && ownerLimit[_pid] < rangeLimit[_pid] -> applyRange(_pid) }
  /* A takeover, or the assignment after a recovery, starts an empty table. */
  :: atomic { !isRecovering && mayCutRange ->
       cutRange(_pid); hasOwner[_pid] = true; revision[_pid] = 0; liveTokens[_pid] = 0; applyRange(_pid) }
  /* A planned move. */
  :: atomic { hasOwner[_pid] && !isRecovering ->
       revision[_pid] = (HAS(MOVE_REVISION) -> revision[_pid] : 0); applyRange(_pid) }
  /* A grant. */
  :: atomic { revision[_pid] < ownerLimit[_pid] + (HAS(TOKEN_RESERVE) -> 0 : 1) ->
       revision[_pid]++;
       assert(revision[_pid] > lastToken[_pid]);
       assert((liveTokens[1 - _pid] & (1 << revision[_pid])) == 0);
       lastToken[_pid] = revision[_pid];
       liveTokens[_pid] = liveTokens[_pid] | (1 << revision[_pid]) }
  od
}

active proctype environment() {
end:
  do
  :: atomic { highestClock < MAX_CLOCK + (hasRecovered -> LEAD + 1 : 0) -> highestClock++ }
  /* The log loses the entries after the last one for namespace 0, whose owner is intact. */
  :: atomic { !isRecovering && !hasRecovered && ownerLimit[0] == rangeLimit[0] ->
       isRecovering = true; hasOwner[1] = false; cursor = rangeLimit[0]; rangeFloor[1] = 0; rangeLimit[1] = 0 }
  /* The wait has ended every grant of the unknown owner. The margin covers the lead and the setback. */
  :: atomic { isRecovering ->
       isRecovering = false; hasRecovered = true; liveTokens[1] = 0; revision[1] = 1; ownerLimit[1] = 0;
       if
       :: HAS(CLOCK_FLOOR) && highestClock + LEAD > cursor -> cursor = highestClock + LEAD
       :: else
       fi }
  od
}
