#include "textflag.h"

TEXT ·StartLine(SB), NOSPLIT, $0-8
	MOVQ       address+0(FP), AX
	PREFETCHT0 (AX)
	RET

TEXT ·StartLinePair(SB), NOSPLIT, $0-8
	MOVQ       address+0(FP), AX
	PREFETCHT0 (AX)
	PREFETCHT0 64(AX)
	RET

TEXT ·startLines(SB), NOSPLIT, $0-24
	MOVQ addresses_base+0(FP), BX
	MOVQ addresses_len+8(FP), CX

next:
	MOVQ       (BX), AX
	PREFETCHT0 (AX)
	ADDQ       $8, BX
	DECQ       CX
	JNZ        next
	RET
