//go:build !purego

#include "textflag.h"

// Each function here turns whole groups of a packed base into those of a packed value, in one pass.
// Only the reading and writing of weights differ by format, so those are the arguments of one macro for each level.

// byteOfPlane says in which byte of a plane each of 32 weights has its bit, and bitOfByte which bit that is.
DATA byteOfPlane<>+0(SB)/8, $0x0000000000000000
DATA byteOfPlane<>+8(SB)/8, $0x0101010101010101
DATA byteOfPlane<>+16(SB)/8, $0x0202020202020202
DATA byteOfPlane<>+24(SB)/8, $0x0303030303030303
GLOBL byteOfPlane<>(SB), RODATA|NOPTR, $32
DATA bitOfByte<>+0(SB)/8, $0x8040201008040201
GLOBL bitOfByte<>(SB), RODATA|NOPTR, $8

// planeOfBit is where the planes of a step's bits begin in a group of eight planes, from the highest bit down.
DATA planeOfBit<>+0(SB)/8, $0x1c1814100c080400
GLOBL planeOfBit<>(SB), RODATA|NOPTR, $8

#define ARGUMENTS \
	MOVQ value+0(FP), DI   \
	MOVQ base+8(FP), DX    \
	MOVQ planes+16(FP), SI \
	MOVQ groups+24(FP), CX \
	MOVQ count+32(FP), R8

// These read or write the n'th eight weights of a group as float32s.
// A value that has planes fits its format exactly, so it does not matter how writing rounds.
#define READ8_FP32(n, y) VMOVDQU (32*n)(DX), y
#define READ8_FP16(n, y) VCVTPH2PS (16*n)(DX), y
#define READ8_BF16(n, y) VPMOVZXWD (16*n)(DX), y; VPSLLD $16, y, y

#define WRITE8_FP32(n, y, x) VMOVDQU y, (32*n)(DI)
#define WRITE8_FP16(n, y, x) VCVTPS2PH $0, y, (16*n)(DI)
#define WRITE8_BF16(n, y, x) VPSRLD $16, y, y; VEXTRACTI128 $1, y, X4; VPACKUSDW X4, x, x; VMOVDQU x, (16*n)(DI)

// PLANE takes the next plane, and makes a byte of minus one for each of its set bits.
#define PLANE(to) \
	VPBROADCASTD (SI), to    \
	VPSHUFB      Y9, to, to  \
	VPAND        Y10, to, to \
	VPCMPEQB     Y10, to, to \
	ADDQ         $4, SI

// MOVE8 moves the n'th eight weights of a group by the steps in the low bytes of from.
#define MOVE8(n, from, read, write) \
	VPMOVSXBD from, Y2   \
	read(n, Y3)          \
	VADDPS    Y8, Y3, Y3 \
	VPADDD    Y2, Y3, Y3 \
	VSUBPS    Y8, Y3, Y3 \
	write(n, Y3, X3)

// DECODE_AVX2 builds a group's steps in Y0, one plane at a time. The first plane is the sign.
#define DECODE_AVX2(groupBytes, read, write) \
	ARGUMENTS                          \
	VBROADCASTSS offset+40(FP), Y8     \
	VMOVDQU      byteOfPlane<>(SB), Y9 \
	VPBROADCASTQ bitOfByte<>(SB), Y10  \
group:                                     \
	PLANE(Y0)                          \
	MOVQ         R8, BX                \
	DECQ         BX                    \
	JZ           move                  \
plane:                                     \
	PLANE(Y1)                          \
	VPADDB       Y0, Y0, Y0            \
	VPSUBB       Y1, Y0, Y0            \
	DECQ         BX                    \
	JNZ          plane                 \
move:                                      \
	MOVE8(0, X0, read, write)          \
	VPSRLDQ      $8, X0, X1            \
	MOVE8(1, X1, read, write)          \
	VEXTRACTI128 $1, Y0, X0            \
	MOVE8(2, X0, read, write)          \
	VPSRLDQ      $8, X0, X1            \
	MOVE8(3, X1, read, write)          \
	ADDQ         $groupBytes, DX       \
	ADDQ         $groupBytes, DI       \
	DECQ         CX                    \
	JNZ          group                 \
	VZEROUPPER

// These read or write the n'th sixteen weights.
#define READ16_FP32(n, z) VMOVDQU32 (64*n)(DX), z
#define READ16_FP16(n, z) VCVTPH2PS (32*n)(DX), z
#define READ16_BF16(n, z) VPMOVZXWD (32*n)(DX), z; VPSLLD $16, z, z

#define WRITE16_FP32(n, z) VMOVDQU32 z, (64*n)(DI)
#define WRITE16_FP16(n, z) VCVTPS2PH $0, z, (32*n)(DI)
#define WRITE16_BF16(n, z) VPSRLD $16, z, z; VPMOVDW z, (32*n)(DI)

#define MOVE16(n, read, write) \
	VPMOVSXBD X0, Z2     \
	read(n, Z3)          \
	VADDPS    Z8, Z3, Z3 \
	VPADDD    Z2, Z3, Z3 \
	VSUBPS    Z8, Z3, Z3 \
	write(n, Z3)

// DECODE_AVX512 has no branch that depends on the number of planes, which differs from row to row.
//
// The steps of eight weights are a matrix of 8 by 8 bits, of which each plane has one byte. Y9 gathers those bytes,
// and repeats the sign's for the bits that have no plane. One instruction then transposes the group's four matrices.
// K1 keeps a read within the group's planes.
#define DECODE_AVX512(groupBytes, read, write) \
	ARGUMENTS                                  \
	VBROADCASTSS   offset+40(FP), Z8           \
	VPBROADCASTQ   bitOfByte<>(SB), Y10        \
	VPBROADCASTQ   planeOfBit<>(SB), Y9        \
	MOVL           $8, AX                      \
	SUBL           R8, AX                      \
	SHLL           $2, AX                      \
	VPBROADCASTB   AX, Y0                      \
	VPSUBUSB       Y0, Y9, Y9                  \
	VPADDB         byteOfPlane<>(SB), Y9, Y9   \
	MOVL           $-1, AX                     \
	BZHIL          R8, AX, AX                  \
	KMOVB          AX, K1                      \
group:                                             \
	VMOVDQU32.Z    (SI), K1, Y0                \
	VPERMB         Y0, Y9, Y0                  \
	VGF2P8AFFINEQB $0, Y0, Y10, Y0             \
	MOVE16(0, read, write)                     \
	VEXTRACTI128   $1, Y0, X0                  \
	MOVE16(1, read, write)                     \
	LEAQ           (SI)(R8*4), SI              \
	ADDQ           $groupBytes, DX             \
	ADDQ           $groupBytes, DI             \
	DECQ           CX                          \
	JNZ            group                       \
	VZEROUPPER

// func decodeFP32AVX2(value, base, planes *byte, groups, count int, offset float32)
TEXT ·decodeFP32AVX2(SB), NOSPLIT, $0-44
	DECODE_AVX2(128, READ8_FP32, WRITE8_FP32)
	RET

// func decodeFP16AVX2(value, base, planes *byte, groups, count int, offset float32)
TEXT ·decodeFP16AVX2(SB), NOSPLIT, $0-44
	DECODE_AVX2(64, READ8_FP16, WRITE8_FP16)
	RET

// func decodeBF16AVX2(value, base, planes *byte, groups, count int, offset float32)
TEXT ·decodeBF16AVX2(SB), NOSPLIT, $0-44
	DECODE_AVX2(64, READ8_BF16, WRITE8_BF16)
	RET

// func decodeFP32AVX512(value, base, planes *byte, groups, count int, offset float32)
TEXT ·decodeFP32AVX512(SB), NOSPLIT, $0-44
	DECODE_AVX512(128, READ16_FP32, WRITE16_FP32)
	RET

// func decodeFP16AVX512(value, base, planes *byte, groups, count int, offset float32)
TEXT ·decodeFP16AVX512(SB), NOSPLIT, $0-44
	DECODE_AVX512(64, READ16_FP16, WRITE16_FP16)
	RET

// func decodeBF16AVX512(value, base, planes *byte, groups, count int, offset float32)
TEXT ·decodeBF16AVX512(SB), NOSPLIT, $0-44
	DECODE_AVX512(64, READ16_BF16, WRITE16_BF16)
	RET
