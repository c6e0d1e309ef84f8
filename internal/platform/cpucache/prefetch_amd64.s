#include "textflag.h"

// func prefetchLines(address unsafe.Pointer, size uintptr)
TEXT ·prefetchLines(SB), NOSPLIT, $0-16
	MOVQ       address+0(FP), AX
	MOVQ       size+8(FP), BX
	PREFETCHT0 (AX)
	PREFETCHT0 -1(AX)(BX*1)
	SHRQ       $1, BX
	PREFETCHT0 (AX)(BX*1)
	RET

// func prefetchSpans(spans []span)
TEXT ·prefetchSpans(SB), NOSPLIT, $0-24
	MOVQ spans_base+0(FP), SI
	MOVQ spans_len+8(FP), CX

nextSpan:
	SUBQ $1, CX
	JLT  done
	MOVQ (SI), AX
	MOVQ AX, BX
	ANDQ $63, BX
	ADDQ $8, SI

nextLine:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	DECQ       BX
	JNZ        nextLine
	JMP        nextSpan

done:
	RET
