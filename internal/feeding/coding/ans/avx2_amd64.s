//go:build !purego

#include "go_asm.h"
#include "textflag.h"
#include "lanes_amd64.h"

// These loops take lanes of 32 bits, and gather from their tables.

#define CONSTANT(value, lanes) \
	MOVL         $(value), DX \
	VMOVD        DX, X0       \
	VPBROADCASTD X0, lanes

#define FIRST_TABLE R12
#define ESCAPES Y7
#define SLOT_MASK Y8
#define ONES Y9
#define SHARE_MASK Y10

#define SETUP \
	MOVQ    Tables_each(TABLES), FIRST_TABLE     \
	VMOVDQU Tables_offsets(TABLES), Y13          \
	VMOVDQU Tables_offsets+32(TABLES), Y14       \
	CONSTANT(const_states-1, SLOT_MASK)          \
	CONSTANT(-1, ONES)                           \
	CONSTANT((1<<const_shareBits)-1, SHARE_MASK) \
	VPXOR   ESCAPES, ESCAPES, ESCAPES

// ADD_OFFSETS adds to each index the offset of its context's table. It overwrites the contexts.
#define ADD_OFFSETS(contexts, indexes, spare, otherSpare) \
	VPERMD    Y13, contexts, spare               \
	VPERMD    Y14, contexts, otherSpare          \
	VPSLLD    $28, contexts, contexts            \
	VBLENDVPS contexts, otherSpare, spare, spare \
	VPADDD    spare, indexes, indexes

#define GATHER(array, indexes, entries) \
	VMOVDQA    ONES, Y6                  \
	VPXOR      entries, entries, entries \
	VPGATHERDD Y6, (Table_ranges+array)(FIRST_TABLE)(indexes*4), entries

// func encodeAVX2(l *Lanes, tables *Tables, contexts *uint32, values *int32, count int, shed, masks *uint32) (escaped suspects)
TEXT ·encodeAVX2(SB), NOSPLIT, $0-60
	LOAD_ARGUMENTS
	MOVQ shed+40(FP), SHED
	MOVQ masks+48(FP), MASKS
	SETUP
	CONSTANT(const_Reach, Y12)
	CONSTANT(const_escape, Y11)
	XORL CX, CX

next:
	FIND_STATES
	VPADDD    (VALUES)(CX*4), Y12, Y0
	VPMINUD   Y11, Y0, Y0
	VMOVDQU   (CONTEXTS)(CX*4), Y3
	ADD_OFFSETS(Y3, Y0, Y1, Y2)
	GATHER(ranges_bySymbol, Y0, Y1)
	VPOR      Y1, ESCAPES, ESCAPES
	VPMOVZXWD STATES, Y0
	VMOVDQU   Y0, (SHED)(CX*4)
	VPAND     SHARE_MASK, Y1, Y2                        // share
	VPSLLD    $16, Y1, Y3
	VPSRLD    $(16+const_shareBits), Y3, Y3             // most
	VPSLLVD   Y3, Y2, Y4
	VPSLLD    $(const_laneBits-const_stateBits), Y4, Y4
	VPCMPGTD  Y0, Y4, Y4
	VPADDD    Y4, Y3, Y3                                // width
	VPSLLVD   Y3, ONES, Y4
	VPXOR     ONES, Y4, Y4
	VMOVDQU   Y4, (MASKS)(CX*4)
	VPSRLVD   Y3, Y0, Y0                                // kept

	VCVTDQ2PS  Y0, Y3
	VCVTDQ2PS  Y2, Y4
	VDIVPS     Y4, Y3, Y3
	VCVTTPS2DQ Y3, Y3                   // the quotient, which is too small to be rounded up
	VPMULLW    Y3, Y2, Y2
	VPSLLD     $const_stateBits, Y3, Y3
	VPSRLD     $16, Y1, Y1
	VPAND      SLOT_MASK, Y1, Y1
	VPADDD     Y1, Y0, Y0
	VPADDD     Y3, Y0, Y0
	VPSUBD     Y2, Y0, Y0

	VEXTRACTI128 $1, Y0, X2
	VPACKUSDW    X2, X0, X0
	VMOVDQU      X0, STATES
	ADDQ       $8, CX
	CMPQ       CX, COUNT
	JLT        next

	VMOVMSKPS ESCAPES, AX
	IMUL3L    $0x01010101, AX, AX
	MOVL      AX, escaped+56(FP)
	VZEROUPPER
	RET

// DECODE is ranges.decode. It turns states into what is kept of them, and slots into their high halves.
#define DECODE(states, slots, widths) \
	VPSRLD    $const_stateBits, states, widths \
	VPAND     SHARE_MASK, slots, Y6            \
	VPMULLW   Y6, widths, widths               \
	VPSRLD    $16, slots, slots                \
	VPSUBD    slots, states, states            \
	VPAND     SLOT_MASK, states, states        \
	VPADDD    widths, states, states           \
	VCVTDQ2PS states, widths                   \
	VPSRLD    $23, widths, widths              \
	VPSUBD    widths, Y11, widths

// func decodeAVX2(l *Lanes, tables *Tables, contexts *uint32, values *int32, count int, stack *byte, height int) (newHeight int, escaped suspects)
//
// A round takes sixteen lanes: the even ones in one vector, and the odd ones in another.
TEXT ·decodeAVX2(SB), NOSPLIT, $0-68
	LOAD_ARGUMENTS
	MOVQ stack+40(FP), STACK
	MOVQ height+48(FP), HEIGHT
	SETUP
	CONSTANT(const_Reach*0x10001, Y12)
	CONSTANT(127+const_laneBits, Y11)
	CONSTANT(31, Y15)
	LEAQ -16(COUNT), CX

next:
	FIND_STATES
	VMOVDQU STATES, Y0
	VPSRLD  $16, Y0, Y1
	VPSLLD  $16, Y0, Y0
	VPSRLD  $16, Y0, Y0
	VPAND   STATES, SLOT_MASK, Y2
	VPAND   Y1, SLOT_MASK, Y3
	VMOVDQU (CONTEXTS)(CX*4), Y4
	VPOR    32(CONTEXTS)(CX*4), Y4, Y5
	VPTEST  Y5, Y5
	JZ      gather
	VSHUFPS $0x88, 32(CONTEXTS)(CX*4), Y4, Y4
	VPERMQ  $0xd8, Y4, Y4
	ADD_OFFSETS(Y4, Y2, Y5, Y6)
	VMOVDQU (CONTEXTS)(CX*4), Y4
	VSHUFPS $0xdd, 32(CONTEXTS)(CX*4), Y4, Y4
	VPERMQ  $0xd8, Y4, Y4
	ADD_OFFSETS(Y4, Y3, Y5, Y6)

gather:
	GATHER(ranges_slots, Y2, Y4)
	GATHER(ranges_slots, Y3, Y5)
	DECODE(Y0, Y4, Y2)
	DECODE(Y1, Y5, Y3)
	VPSLLD       $16, Y5, Y5
	VPOR         Y5, Y4, Y4
	VPSRLW       $const_stateBits, Y4, Y4
	VPSUBW       Y12, Y4, Y4
	VPMAXSW      Y4, ESCAPES, ESCAPES
	VEXTRACTI128 $1, Y4, X5
	VPMOVSXWD    X4, Y4
	VPMOVSXWD    X5, Y5
	VMOVDQU      Y4, (VALUES)(CX*4)
	VMOVDQU      Y5, 32(VALUES)(CX*4)

	// Each pair of lanes has its bits below those of all later pairs.
	VPADDD     Y2, Y3, Y4
	VPSRLDQ    $4, Y4, Y5
	VPADDD     Y5, Y4, Y4
	VPSRLDQ    $8, Y4, Y5
	VPADDD     Y5, Y4, Y4
	VPERM2I128 $0x81, Y4, Y4, Y5
	VPSHUFD    $0, Y5, Y5
	VPADDD     Y5, Y4, Y4

	FIND_TOP(20)
	VMOVD        DX, X5
	VPBROADCASTD X5, Y5
	VMOVD        X4, DX
	SUBQ         DX, HEIGHT
	VPSUBD       Y4, Y5, Y4
	VPSRLD       $5, Y4, Y5
	VPERMD       -20(STACK)(AX*1), Y5, Y6
	VPERMD       -16(STACK)(AX*1), Y5, Y5
	VPAND        Y15, Y4, Y4
	VPSRLVD      Y4, Y6, Y6
	VPXOR        Y15, Y4, Y4
	VPADDD       Y5, Y5, Y5
	VPSLLVD      Y4, Y5, Y5
	VPOR         Y5, Y6, Y6               // the pair's bits

#define REFILL(kept, widths) \
	VPSLLVD widths, ONES, Y4   \
	VPANDN  Y6, Y4, Y4         \
	VPSLLVD widths, kept, kept \
	VPOR    Y4, kept, kept

	REFILL(Y0, Y2)
	VPSRLVD      Y2, Y6, Y6
	REFILL(Y1, Y3)
	VPSLLD       $16, Y1, Y1
	VPOR         Y1, Y0, Y0
	VMOVDQU      Y0, STATES
	SUBQ         $16, CX
	JGE          next

	MOVQ      HEIGHT, newHeight+56(FP)
	VPCMPGTW  Y12, ESCAPES, Y0
	VPERMQ    $0x4e, Y0, Y1
	VPACKSSWB X1, X0, X0
	VPMOVMSKB X0, AX
	IMUL3L    $0x10001, AX, AX
	MOVL      AX, escaped+64(FP)
	VZEROUPPER
	RET
