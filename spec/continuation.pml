/*
 * recovery.pml with up to EXPIRIES stops that outlast a marker. See recovery.md.
 *
 * Property: an unproven leader whose log covers the last proofs of a majority has every committed entry.
 */

#include "recovery.pml"
