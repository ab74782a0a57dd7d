#include "textflag.h"

// A CRC is a remainder, so a block may be replaced by anything that leaves the same one. FOLD
// multiplies a quarter of a block by x^2048, modulo the polynomial, which moves it one block on,
// and adds the bytes that are there.
#define FOLD(quarter, offset) \
	VPCLMULQDQ $0x00, Z4, quarter, Z5;      \
	VPCLMULQDQ $0x11, Z4, quarter, quarter; \
	VPTERNLOGD $0x96, offset(SI), Z5, quarter

// x^(2048+31) and x^(2048-33) modulo the polynomial, bit-reversed: one for each half of 16 bytes.
DATA  factors<>+0(SB)/8, $0xdcb17aa4
DATA  factors<>+8(SB)/8, $0xb9e02b86
GLOBL factors<>(SB), RODATA, $16

// func fold(crc uint32, blocks []byte) uint32
TEXT ·fold(SB), NOSPLIT, $256-36
	MOVL crc+0(FP), AX
	MOVQ blocks_base+8(FP), SI
	MOVQ blocks_len+16(FP), CX

	VBROADCASTI32X4 factors<>(SB), Z4
	VMOVD           AX, X0
	VPXORD          (SI), Z0, Z0
	VMOVDQU32       64(SI), Z1
	VMOVDQU32       128(SI), Z2
	VMOVDQU32       192(SI), Z3

block:
	SUBQ $256, CX
	JZ   last
	ADDQ $256, SI
	FOLD(Z0, 0)
	FOLD(Z1, 64)
	FOLD(Z2, 128)
	FOLD(Z3, 192)
	JMP  block

last:
	// One block stands for them all. The CRC instruction takes its remainder.
	VMOVDQU32 Z0, 0(SP)
	VMOVDQU32 Z1, 64(SP)
	VMOVDQU32 Z2, 128(SP)
	VMOVDQU32 Z3, 192(SP)
	VZEROUPPER
	XORL      AX, AX

word:
	CRC32Q (SP)(CX*1), AX
	ADDQ   $8, CX
	CMPQ   CX, $256
	JNE    word
	MOVL   AX, ret+32(FP)
	RET
