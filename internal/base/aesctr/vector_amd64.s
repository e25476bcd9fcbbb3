#include "textflag.h"

// A 512-bit register holds four blocks.
//
//	Z0-Z3    the 16 blocks of a group
//	Z4       the indexes of the next four blocks, each in the low 64 bits of a lane
//	Z5       4 in every 64 bits
//	Z6       counterShuffle in every lane
//	Z16-Z30  the round keys

DATA laneIndexes<>+16(SB)/8, $1
DATA laneIndexes<>+32(SB)/8, $2
DATA laneIndexes<>+48(SB)/8, $3
GLOBL laneIndexes<>(SB), RODATA|NOPTR, $64

// counterShuffle turns an index into its counter block: 8 zeros, then the index in big-endian order.
DATA counterShuffle<>+0(SB)/8, $0x8080808080808080
DATA counterShuffle<>+8(SB)/8, $0x0001020304050607
GLOBL counterShuffle<>(SB), RODATA|NOPTR, $16

// START_BLOCKS sets blocks to the next four counter blocks XOR the first round key.
#define START_BLOCKS(blocks) \
	VPSHUFB Z6, Z4, blocks; \
	VPADDQ  Z5, Z4, Z4;     \
	VPXORQ  Z16, blocks, blocks

#define APPLY_ROUND(instruction, roundKey) \
	instruction roundKey, Z0, Z0; \
	instruction roundKey, Z1, Z1; \
	instruction roundKey, Z2, Z2; \
	instruction roundKey, Z3, Z3

#define STORE_BLOCKS(blocks, offset) \
	VPXORQ    offset(SI), blocks, blocks; \
	VMOVDQU64 blocks, offset(DI)

// func substituteWord(word uint32) uint32
TEXT ·substituteWord(SB), NOSPLIT, $0-12
	MOVL            word+0(FP), AX
	MOVQ            AX, X0
	PSHUFD          $0, X0, X0
	AESKEYGENASSIST $0, X0, X0 // word 0 becomes the substitution of word 1
	MOVQ            X0, AX
	MOVL            AX, ret+8(FP)
	RET

// func xorGroups(roundKeys *keySchedule, destination, source *byte, groupCount int, blockIndex int64)
TEXT ·xorGroups(SB), NOSPLIT, $0-40
	MOVQ roundKeys+0(FP), AX
	MOVQ destination+8(FP), DI
	MOVQ source+16(FP), SI
	MOVQ groupCount+24(FP), CX
	MOVQ blockIndex+32(FP), DX

	VBROADCASTI32X4 0(AX), Z16
	VBROADCASTI32X4 16(AX), Z17
	VBROADCASTI32X4 32(AX), Z18
	VBROADCASTI32X4 48(AX), Z19
	VBROADCASTI32X4 64(AX), Z20
	VBROADCASTI32X4 80(AX), Z21
	VBROADCASTI32X4 96(AX), Z22
	VBROADCASTI32X4 112(AX), Z23
	VBROADCASTI32X4 128(AX), Z24
	VBROADCASTI32X4 144(AX), Z25
	VBROADCASTI32X4 160(AX), Z26
	VBROADCASTI32X4 176(AX), Z27
	VBROADCASTI32X4 192(AX), Z28
	VBROADCASTI32X4 208(AX), Z29
	VBROADCASTI32X4 224(AX), Z30

	VPBROADCASTQ    DX, Z4
	VPADDQ          laneIndexes<>(SB), Z4, Z4
	MOVQ            $4, DX
	VPBROADCASTQ    DX, Z5
	VBROADCASTI32X4 counterShuffle<>(SB), Z6

nextGroup:
	START_BLOCKS(Z0)
	START_BLOCKS(Z1)
	START_BLOCKS(Z2)
	START_BLOCKS(Z3)
	APPLY_ROUND(VAESENC, Z17)
	APPLY_ROUND(VAESENC, Z18)
	APPLY_ROUND(VAESENC, Z19)
	APPLY_ROUND(VAESENC, Z20)
	APPLY_ROUND(VAESENC, Z21)
	APPLY_ROUND(VAESENC, Z22)
	APPLY_ROUND(VAESENC, Z23)
	APPLY_ROUND(VAESENC, Z24)
	APPLY_ROUND(VAESENC, Z25)
	APPLY_ROUND(VAESENC, Z26)
	APPLY_ROUND(VAESENC, Z27)
	APPLY_ROUND(VAESENC, Z28)
	APPLY_ROUND(VAESENC, Z29)
	APPLY_ROUND(VAESENCLAST, Z30)
	STORE_BLOCKS(Z0, 0)
	STORE_BLOCKS(Z1, 64)
	STORE_BLOCKS(Z2, 128)
	STORE_BLOCKS(Z3, 192)
	ADDQ $256, SI
	ADDQ $256, DI
	DECQ CX
	JNZ  nextGroup

	VZEROUPPER
	RET
