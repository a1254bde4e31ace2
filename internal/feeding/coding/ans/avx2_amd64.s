//go:build !purego

#include "go_asm.h"
#include "textflag.h"
#include "lanes_amd64.h"

// These loops take eight lanes at a time, and gather from their tables.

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

// GATHER sets Y1 to the entries at Y0 of an array of words, in the table of each lane's context.
#define GATHER(array) \
	VMOVDQU    (CONTEXTS)(CX*4), Y3 \
	VPERMD     Y13, Y3, Y1          \
	VPERMD     Y14, Y3, Y2          \
	VPSLLD     $28, Y3, Y3          \
	VBLENDVPS  Y3, Y2, Y1, Y1       \
	VPADDD     Y1, Y0, Y0           \
	VMOVDQA    ONES, Y3             \
	VPXOR      Y1, Y1, Y1           \
	VPGATHERDD Y3, (Table_ranges+array)(FIRST_TABLE)(Y0*4), Y1

#define STORE_STATES_FROM_Y0 \
	VEXTRACTI128 $1, Y0, X2 \
	VPACKUSDW    X2, X0, X0 \
	VMOVDQU      X0, STATES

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
	GATHER(ranges_bySymbol)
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
	STORE_STATES_FROM_Y0
	ADDQ       $8, CX
	CMPQ       CX, COUNT
	JLT        next

	VMOVMSKPS ESCAPES, AX
	IMUL3L    $0x01010101, AX, AX
	MOVL      AX, escaped+56(FP)
	VZEROUPPER
	RET

// func decodeAVX2(l *Lanes, tables *Tables, contexts *uint32, values *int32, count int, stack *byte, height int) (newHeight int, escaped suspects)
TEXT ·decodeAVX2(SB), NOSPLIT, $0-68
	LOAD_ARGUMENTS
	MOVQ stack+40(FP), STACK
	MOVQ height+48(FP), HEIGHT
	SETUP
	CONSTANT(const_Reach, Y12)
	CONSTANT(127+const_laneBits, Y11)
	CONSTANT(15, Y6)
	LEAQ -8(COUNT), CX

next:
	FIND_STATES
	VPMOVZXWD STATES, Y4
	VPAND     SLOT_MASK, Y4, Y0
	GATHER(ranges_slots)
	VPSRLD    $const_stateBits, Y4, Y0
	VPAND     SHARE_MASK, Y1, Y2
	VPMULLW   Y2, Y0, Y0
	VPSRLD    $16, Y1, Y2
	VPSUBD    Y2, Y4, Y4
	VPAND     SLOT_MASK, Y4, Y4
	VPADDD    Y4, Y0, Y0                    // kept
	VCVTDQ2PS Y0, Y2
	VPSRLD    $23, Y2, Y2
	VPSUBD    Y2, Y11, Y2                   // width
	VPSRLD    $(16+const_stateBits), Y1, Y1
	VPSUBD    Y12, Y1, Y1
	VMOVDQU   Y1, (VALUES)(CX*4)
	VPMAXSD   Y1, ESCAPES, ESCAPES

	// Each lane's bits lie below those of all later lanes.
	VPSRLDQ    $4, Y2, Y3
	VPADDD     Y2, Y3, Y3
	VPSRLDQ    $8, Y3, Y4
	VPADDD     Y4, Y3, Y3
	VPERM2I128 $0x81, Y3, Y3, Y4
	VPSHUFD    $0, Y4, Y4
	VPADDD     Y4, Y3, Y3

	// Lane k of Y4 gets 32 bits from bit 16k of the top ten bytes, so each field lies whole in one lane.
	FIND_TOP(10)
	VPMOVZXWD    -10(STACK)(AX*1), Y4
	VPMOVZXWD    -8(STACK)(AX*1), Y5
	VPSLLD       $16, Y5, Y5
	VPOR         Y5, Y4, Y4
	VMOVD        DX, X5
	VPBROADCASTD X5, Y5
	VMOVD        X3, AX
	SUBQ         AX, HEIGHT
	VPSUBD       Y3, Y5, Y3
	VPSRLD       $4, Y3, Y5
	VPERMD       Y4, Y5, Y4
	VPAND        Y6, Y3, Y3
	VPSRLVD      Y3, Y4, Y4
	VPSLLVD      Y2, ONES, Y3
	VPANDN       Y4, Y3, Y4
	VPSLLVD      Y2, Y0, Y0
	VPOR         Y4, Y0, Y0
	STORE_STATES_FROM_Y0
	SUBQ         $8, CX
	JGE          next

	MOVQ      HEIGHT, newHeight+56(FP)
	VPCMPGTD  Y12, ESCAPES, Y0
	VMOVMSKPS Y0, AX
	IMUL3L    $0x01010101, AX, AX
	MOVL      AX, escaped+64(FP)
	VZEROUPPER
	RET
