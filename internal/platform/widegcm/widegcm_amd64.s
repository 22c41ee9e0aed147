//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// reversedBytes is the shuffle that reverses a block.
DATA reversedBytes<>+0(SB)/8, $0x08090a0b0c0d0e0f
DATA reversedBytes<>+8(SB)/8, $0x0001020304050607
GLOBL reversedBytes<>(SB), RODATA|NOPTR, $16

// counterOffsets has the blocks 0, 1, 2 and 3, and then 4.
DATA counterOffsets<>+16(SB)/8, $1
DATA counterOffsets<>+32(SB)/8, $2
DATA counterOffsets<>+48(SB)/8, $3
DATA counterOffsets<>+64(SB)/8, $4
GLOBL counterOffsets<>(SB), RODATA|NOPTR, $80

// polynomial has the terms x^127, x^126 and x^121 of the modulus, divided by x^64.
DATA polynomial<>+0(SB)/8, $0xc200000000000000
GLOBL polynomial<>(SB), RODATA|NOPTR, $8

// SELECT_BYTES sets K1 to the first min(count, 64) bytes of a vector. It overwrites R8 and R9.
#define SELECT_BYTES(count) \
	MOVQ    $64, R8;    \
	CMPQ    count, R8;  \
	CMOVQLT count, R8;  \
	MOVQ    $-1, R9;    \
	BZHIQ   R8, R9, R9; \
	KMOVQ   R9, K1

// func substituteWord(word uint32) uint32
TEXT ·substituteWord(SB), NOSPLIT, $0-12
	MOVL             word+0(FP), AX
	VPBROADCASTD     AX, X0
	VAESKEYGENASSIST $0, X0, X0
	VMOVD            X0, AX
	MOVL             AX, ret+8(FP)
	RET

// In encryptCounters, Z4 has the next four counters with reversed bytes, Z5 their increment, Z6
// reversedBytes, and Z16 to Z26 the round keys.
#define TAKE_COUNTERS(blocks) \
	VPSHUFB Z6, Z4, blocks;      \
	VPXORQ  Z16, blocks, blocks; \
	VPADDD  Z5, Z4, Z4

#define ROUND_OF_ONE(key) VAESENC key, Z0, Z0

#define ROUND_OF_FOUR(key) \
	VAESENC key, Z0, Z0; \
	VAESENC key, Z1, Z1; \
	VAESENC key, Z2, Z2; \
	VAESENC key, Z3, Z3

#define FINISH_VECTOR(offset, blocks) \
	VAESENCLAST Z26, blocks, blocks;        \
	VPXORQ      offset(SI), blocks, blocks; \
	VMOVDQU64   blocks, offset(DI)

// func encryptCounters(key *Key, counter *[blockSize]byte, destination, source []byte)
TEXT ·encryptCounters(SB), NOSPLIT, $0-64
	MOVQ key+0(FP), AX
	MOVQ counter+8(FP), BX
	MOVQ destination_base+16(FP), DI
	MOVQ source_base+40(FP), SI
	MOVQ source_len+48(FP), CX

	VBROADCASTI32X4 (Key_roundKeys+0)(AX), Z16
	VBROADCASTI32X4 (Key_roundKeys+16)(AX), Z17
	VBROADCASTI32X4 (Key_roundKeys+32)(AX), Z18
	VBROADCASTI32X4 (Key_roundKeys+48)(AX), Z19
	VBROADCASTI32X4 (Key_roundKeys+64)(AX), Z20
	VBROADCASTI32X4 (Key_roundKeys+80)(AX), Z21
	VBROADCASTI32X4 (Key_roundKeys+96)(AX), Z22
	VBROADCASTI32X4 (Key_roundKeys+112)(AX), Z23
	VBROADCASTI32X4 (Key_roundKeys+128)(AX), Z24
	VBROADCASTI32X4 (Key_roundKeys+144)(AX), Z25
	VBROADCASTI32X4 (Key_roundKeys+160)(AX), Z26
	VBROADCASTI32X4 reversedBytes<>(SB), Z6
	VBROADCASTI32X4 counterOffsets<>+64(SB), Z5
	VBROADCASTI32X4 (BX), Z4
	VPSHUFB         Z6, Z4, Z4
	VPADDD          counterOffsets<>(SB), Z4, Z4

fourVectors:
	CMPQ CX, $256
	JLT  oneVector
	TAKE_COUNTERS(Z0)
	TAKE_COUNTERS(Z1)
	TAKE_COUNTERS(Z2)
	TAKE_COUNTERS(Z3)
	ROUND_OF_FOUR(Z17)
	ROUND_OF_FOUR(Z18)
	ROUND_OF_FOUR(Z19)
	ROUND_OF_FOUR(Z20)
	ROUND_OF_FOUR(Z21)
	ROUND_OF_FOUR(Z22)
	ROUND_OF_FOUR(Z23)
	ROUND_OF_FOUR(Z24)
	ROUND_OF_FOUR(Z25)
	FINISH_VECTOR(0, Z0)
	FINISH_VECTOR(64, Z1)
	FINISH_VECTOR(128, Z2)
	FINISH_VECTOR(192, Z3)
	ADDQ $256, SI
	ADDQ $256, DI
	SUBQ $256, CX
	JMP  fourVectors

oneVector:
	CMPQ CX, $0
	JLE  done
	SELECT_BYTES(CX)
	TAKE_COUNTERS(Z0)
	ROUND_OF_ONE(Z17)
	ROUND_OF_ONE(Z18)
	ROUND_OF_ONE(Z19)
	ROUND_OF_ONE(Z20)
	ROUND_OF_ONE(Z21)
	ROUND_OF_ONE(Z22)
	ROUND_OF_ONE(Z23)
	ROUND_OF_ONE(Z24)
	ROUND_OF_ONE(Z25)
	VAESENCLAST Z26, Z0, Z0
	VMOVDQU8.Z  (SI), K1, Z1
	VPXORQ      Z1, Z0, Z0
	VMOVDQU8    Z0, K1, (DI)
	ADDQ        $64, SI
	ADDQ        $64, DI
	SUBQ        $64, CX
	JMP         oneVector

done:
	VZEROUPPER
	RET

// In hashBlocks, Z0 has the state until it is added to a group's first block, Z1 to Z3 the low, middle
// and high parts of the unreduced sums, Z6 reversedBytes and Z7 polynomial.
// MULTIPLY_VECTOR adds the products of the blocks in Z4 and the powers at DX, and advances DX and SI.
#define MULTIPLY_VECTOR \
	VPSHUFB    Z6, Z4, Z4;         \
	VPXORQ     Z0, Z4, Z4;         \
	VPXOR      X0, X0, X0;         \
	VMOVDQU64  (DX), Z5;           \
	VPCLMULQDQ $0x00, Z5, Z4, Z8;  \
	VPCLMULQDQ $0x01, Z5, Z4, Z9;  \
	VPCLMULQDQ $0x10, Z5, Z4, Z10; \
	VPCLMULQDQ $0x11, Z5, Z4, Z11; \
	VPXORQ     Z8, Z1, Z1;         \
	VPTERNLOGQ $0x96, Z9, Z10, Z2; \
	VPXORQ     Z11, Z3, Z3;        \
	ADDQ       $64, SI;            \
	ADDQ       $64, DX

// REDUCE_WORD is one step of a Montgomery reduction: it adds lower / x^64 to higher.
#define REDUCE_WORD(lower, higher) \
	VPCLMULQDQ $0x00, Z7, lower, Z8; \
	VPSHUFD    $0x4e, lower, lower;  \
	VPTERNLOGQ $0x96, Z8, lower, higher

// func hashBlocks(key *Key, state *element, data []byte)
TEXT ·hashBlocks(SB), NOSPLIT, $0-40
	MOVQ key+0(FP), AX
	MOVQ state+8(FP), DI
	MOVQ data_base+16(FP), SI
	MOVQ data_len+24(FP), CX

	VBROADCASTI32X4 reversedBytes<>(SB), Z6
	VPBROADCASTQ    polynomial<>(SB), Z7
	VMOVDQU         (DI), X0

group:
	CMPQ CX, $0
	JLE  done

	// BX is the size of the group. Its last block is multiplied by the last power, which is the hash key.
	MOVQ    $(16*const_powerCount), BX
	CMPQ    CX, BX
	CMOVQLT CX, BX
	SUBQ    BX, CX
	LEAQ    15(BX), R8
	ANDQ    $-16, R8
	LEAQ    (Key_powers+16*const_powerCount)(AX), DX
	SUBQ    R8, DX
	VPXOR   X1, X1, X1
	VPXOR   X2, X2, X2
	VPXOR   X3, X3, X3

wholeVector:
	CMPQ      BX, $64
	JLT       partialVector
	VMOVDQU64 (SI), Z4
	MULTIPLY_VECTOR
	SUBQ      $64, BX
	JMP       wholeVector

partialVector:
	TESTQ      BX, BX
	JZ         reduce
	SELECT_BYTES(BX)
	VMOVDQU8.Z (SI), K1, Z4
	MULTIPLY_VECTOR

reduce:
	REDUCE_WORD(Z1, Z2)
	REDUCE_WORD(Z2, Z3)
	VEXTRACTI64X4 $1, Z3, Y4
	VPXOR         Y4, Y3, Y3
	VEXTRACTI128  $1, Y3, X4
	VPXOR         X4, X3, X0
	JMP           group

done:
	VMOVDQU X0, (DI)
	VZEROUPPER
	RET
