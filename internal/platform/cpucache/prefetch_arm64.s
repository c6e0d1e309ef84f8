#include "textflag.h"

// func prefetchLines(address unsafe.Pointer, size uintptr)
TEXT ·prefetchLines(SB), NOSPLIT, $0-16
	MOVD address+0(FP), R0
	MOVD size+8(FP), R1
	PRFM (R0), PLDL1KEEP
	ADD  R1>>1, R0, R2
	PRFM (R2), PLDL1KEEP
	ADD  R1, R0, R2
	SUB  $1, R2
	PRFM (R2), PLDL1KEEP
	RET

// func prefetchSpans(spans []span)
TEXT ·prefetchSpans(SB), NOSPLIT, $0-24
	MOVD spans_base+0(FP), R0
	MOVD spans_len+8(FP), R1

nextSpan:
	CBZ    R1, done
	SUB    $1, R1
	MOVD.P 8(R0), R2
	AND    $63, R2, R3

nextLine:
	PRFM (R2), PLDL1KEEP
	ADD  $64, R2
	SUB  $1, R3
	CBNZ R3, nextLine
	B    nextSpan

done:
	RET
