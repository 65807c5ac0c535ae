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

TEXT ·StartRange(SB), NOSPLIT, $0-16
	MOVQ address+0(FP), AX
	MOVQ byteCount+8(FP), CX
	ADDQ AX, CX
	ANDQ $-64, AX

next:
	BYTE $0x0f; BYTE $0x0d; BYTE $0x08 // PREFETCHW (AX), which the assembler lacks.
	ADDQ $64, AX
	CMPQ AX, CX
	JCS  next
	RET
