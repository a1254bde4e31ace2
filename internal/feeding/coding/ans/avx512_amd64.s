//go:build !purego

#include "go_asm.h"
#include "textflag.h"
#include "lanes_amd64.h"

// These loops take 32 lanes of 16 bits at a time. They look every lane up in the table of each
// context in turn, up to the run's highest, and keep the right answer. Most runs have only context 0.

#define CONSTANT(value, lanes) \
	MOVL         $(value), DX \
	VPBROADCASTW DX, lanes

#define LAST_CONTEXT R12
#define ZEROS Z16
#define ONES Z17
#define SLOT_MASK Z18
#define SHARE_MASK Z19
#define REACH Z20
#define IN_ORDER Z21
#define LOW_HALVES Z22
#define ESCAPES Z23

// Packing two vectors interleaves their quarters. This order undoes it.
DATA inOrder<>+0(SB)/8, $0x0705030106040200
GLOBL inOrder<>(SB), RODATA|NOPTR, $8

#define SETUP \
	VPXORD     ZEROS, ZEROS, ZEROS                     \
	VPXORD     ESCAPES, ESCAPES, ESCAPES               \
	CONSTANT(-1, ONES)                                 \
	CONSTANT(const_Reach, REACH)                       \
	VPSRLW     $(16-const_stateBits), ONES, SLOT_MASK  \
	VPSRLW     $(16-const_shareBits), ONES, SHARE_MASK \
	VPSRLD     $16, ONES, LOW_HALVES                   \
	VPMOVZXBQ  inOrder<>(SB), IN_ORDER

// IN_RUN sets K1 to the lanes of the vector at CX that lie before the run's end, and K2 to its upper half.
#define IN_RUN \
	MOVQ     COUNT, AX  \
	SUBQ     CX, AX     \
	MOVL     $32, DX    \
	CMPQ     AX, DX     \
	CMOVQGT  DX, AX     \
	MOVL     $-1, DX    \
	BZHIL    AX, DX, DX \
	KMOVD    DX, K1     \
	KSHIFTRD $16, K1, K2

// LOAD narrows 32 integers to 16 bits each, with saturation.
#define LOAD(slice, lanes) \
	VMOVDQU32.Z (slice)(CX*4), K1, lanes \
	VMOVDQU32.Z 64(slice)(CX*4), K2, Z14 \
	VPACKSSDW   Z14, lanes, lanes        \
	VPERMQ      lanes, IN_ORDER, lanes

#define FIND_LAST_CONTEXT \
	XORL          LAST_CONTEXT, LAST_CONTEXT     \
	CMPB          Tables_varied(TABLES), $0      \
	JEQ           scanned                        \
	XORL          CX, CX                         \
	VPXOR         X0, X0, X0                     \
scan:                                            \
	IN_RUN                                       \
	VPMAXUD       (CONTEXTS)(CX*4), Z0, K1, Z0   \
	VPMAXUD       64(CONTEXTS)(CX*4), Z0, K2, Z0 \
	ADDQ          $32, CX                        \
	CMPQ          CX, COUNT                      \
	JLT           scan                           \
	VPMOVDW       Z0, Y0                         \
	VEXTRACTI128  $1, Y0, X1                     \
	VPMAXUW       X1, X0, X0                     \
	VPXORD        X17, X0, X0                    \
	VPHMINPOSUW   X0, X0                         \
	VMOVD         X0, LAST_CONTEXT               \
	NOTL          LAST_CONTEXT                   \
	ANDL          $(const_Contexts-1), LAST_CONTEXT \
scanned:

// LOOK_UP reads an array of the table in AX.
#define LOOK_UP(array, indexes, entries) \
	VMOVDQU16 (Table_ranges+array)(AX), entries \
	VPERMT2W  (Table_ranges+array+64)(AX), indexes, entries

// PICK_CONTEXT sets AX to the table of the context in DX, and K3 to the lanes of Z13 that have it.
#define PICK_CONTEXT \
	MOVQ         Tables_each(TABLES)(DX*8), AX \
	VPBROADCASTW DX, Z14                       \
	VPCMPEQW     Z14, Z13, K3

#define RANGE_OF_SYMBOL(symbols, sizes, firsts, reciprocals) \
	LOOK_UP(ranges_sizes, symbols, sizes)   \
	LOOK_UP(ranges_firsts, symbols, firsts) \
	LOOK_UP(ranges_reciprocals, symbols, reciprocals)

// RANGE_OF_SLOT takes which sixteen each slot is in, and how many slots follow it there.
#define RANGE_OF_SLOT(sixteens, following, sizes, firsts) \
	LOOK_UP(ranges_begins, sixteens, sizes)    \
	LOOK_UP(ranges_ranksBefore, sixteens, Z14) \
	VPSRLVW  following, sizes, sizes           \
	VPOPCNTW sizes, sizes                      \
	VPADDW   sizes, Z14, Z14                   \
	LOOK_UP(ranges_rankedSizes, Z14, sizes)    \
	LOOK_UP(ranges_rankedFirsts, Z14, firsts)

// func encodeAVX512(l *Lanes, tables *Tables, contexts *uint32, values *int32, count int, shed, masks *uint32) (escaped suspects)
//
// Each word of shed gets the bits of two lanes.
TEXT ·encodeAVX512(SB), NOSPLIT, $0-60
	LOAD_ARGUMENTS
	MOVQ shed+40(FP), SHED
	MOVQ masks+48(FP), MASKS
	SETUP
	CONSTANT(const_escape, Z24)
	CONSTANT(const_states, Z25)
	FIND_LAST_CONTEXT
	XORL CX, CX

next:
	IN_RUN
	LOAD(VALUES, Z0)
	VPADDW  REACH, Z0, Z0
	VPMINUW Z24, Z0, Z0
	MOVQ    Tables_each(TABLES), AX
	RANGE_OF_SYMBOL(Z0, Z1, Z2, Z3)
	MOVL    LAST_CONTEXT, DX
	TESTL   DX, DX
	JZ      found
	LOAD(CONTEXTS, Z13)

context:
	PICK_CONTEXT
	RANGE_OF_SYMBOL(Z0, Z4, Z5, Z6)
	VMOVDQU16 Z4, K3, Z1
	VMOVDQU16 Z5, K3, Z2
	VMOVDQU16 Z6, K3, Z3
	DECL      DX
	JNZ       context

found:
	FIND_STATES
	VMOVDQU16  STATES, Z0
	VPORD      Z2, ESCAPES, ESCAPES
	VPANDD     SLOT_MASK, Z2, Z2                         // first
	VPSRLW     $const_shareBits, Z1, Z4                  // most
	VPANDD     SHARE_MASK, Z1, Z1                        // share
	VPSLLVW    Z4, Z1, Z5
	VPSLLW     $(const_laneBits-const_stateBits), Z5, Z5
	VPSUBW     Z5, Z0, Z5
	VPSRAW     $15, Z5, Z5
	VPADDW.Z   Z4, Z5, K1, Z5                            // width
	VPSRLVW    Z5, Z0, Z6                                // kept

	VPSLLVW    Z5, ONES, Z7
	VPTERNLOGD $0x08, LOW_HALVES, Z0, Z7 // what the even lanes shed
	VPANDD     LOW_HALVES, Z5, Z8
	VPSRLD     $16, Z0, Z9
	VPSLLVD    Z8, Z9, Z9
	VPORD      Z9, Z7, Z7
	VMOVDQU32  Z7, (SHED)(CX*2)
	VPSRLD     $16, Z5, Z5
	VPADDD     Z8, Z5, Z5
	VPSLLVD    Z5, ONES, Z5
	VPXORD     ONES, Z5, Z5
	VMOVDQU32  Z5, (MASKS)(CX*2)

	VPSUBW    ONES, Z6, Z7
	VPSLLVW   Z4, Z7, Z7
	VPMULHUW  Z3, Z7, Z7
	VPSRLW    $10, Z7, Z7    // kept/share
	VPSUBW    Z1, Z25, Z1
	VPMULLW   Z1, Z7, Z7
	VPADDW    Z2, Z6, Z6
	VPADDW    Z7, Z6, K1, Z0
	VMOVDQU16 Z0, STATES
	ADDQ      $32, CX
	CMPQ      CX, COUNT
	JLT       next

	VPMOVW2M ESCAPES, K1
	KMOVD    K1, AX
	MOVL     AX, escaped+56(FP)
	VZEROUPPER
	RET

// func decodeAVX512(l *Lanes, tables *Tables, contexts *uint32, values *int32, count int, stack *byte, height int) (newHeight int, escaped suspects)
TEXT ·decodeAVX512(SB), NOSPLIT, $0-68
	LOAD_ARGUMENTS
	MOVQ   stack+40(FP), STACK
	MOVQ   height+48(FP), HEIGHT
	SETUP
	VPSRLW $12, ONES, Z24
	VPSRLW $15, ONES, Z25
	FIND_LAST_CONTEXT
	LEAQ   -1(COUNT), CX
	ANDQ   $-32, CX
	IN_RUN

next:
	FIND_STATES
	VMOVDQU16 STATES, Z0
	VPSRLW    $4, Z0, Z3
	VPANDND   Z24, Z0, Z4
	MOVQ      Tables_each(TABLES), AX
	RANGE_OF_SLOT(Z3, Z4, Z1, Z2)
	MOVL      LAST_CONTEXT, DX
	TESTL     DX, DX
	JZ        found
	LOAD(CONTEXTS, Z13)

context:
	PICK_CONTEXT
	RANGE_OF_SLOT(Z3, Z4, Z5, Z6)
	VMOVDQU16 Z5, K3, Z1
	VMOVDQU16 Z6, K3, Z2
	DECL      DX
	JNZ       context

found:
	VPSRLW   $const_stateBits, Z0, Z3
	VPANDD   SHARE_MASK, Z1, Z4
	VPMULLW  Z4, Z3, Z3
	VPSUBW   Z2, Z0, Z4
	VPANDD   SLOT_MASK, Z4, Z4
	VPADDW   Z4, Z3, Z3               // kept
	VPSRLW   $const_shareBits, Z1, Z1 // most
	VPSLLVW  Z1, Z3, Z4
	VPSRLW   $15, Z4, Z4
	VPSUBW.Z Z4, Z1, K1, Z1           // width

	// Each pair of lanes has its bits below those of all later pairs.
	VPMADDWD Z25, Z1, Z4
	VALIGND  $1, Z4, ZEROS, Z5
	VPADDD   Z5, Z4, Z4
	VALIGND  $2, Z4, ZEROS, Z5
	VPADDD   Z5, Z4, Z4
	VALIGND  $4, Z4, ZEROS, Z5
	VPADDD   Z5, Z4, Z4
	VALIGND  $8, Z4, ZEROS, Z5
	VPADDD   Z5, Z4, Z4

	FIND_TOP(40)
	VPBROADCASTD DX, Z5
	VMOVD        X4, DX
	SUBQ         DX, HEIGHT
	VPSUBD       Z4, Z5, Z4
	VPSRLD       $5, Z4, Z5
	VPERMD       -40(STACK)(AX*1), Z5, Z6
	VPERMD       -36(STACK)(AX*1), Z5, Z5
	VPSHRDVD     Z4, Z5, Z6               // the pair's bits
	VPANDD       LOW_HALVES, Z1, Z4
	VPSRLVD      Z4, Z6, Z5
	VPSLLD       $16, Z6, Z6
	VPSHRDD      $16, Z5, Z6, Z6          // each lane's
	VPSLLVW      Z1, ONES, Z4
	VPSLLVW      Z1, Z3, K1, Z0
	VPTERNLOGD   $0xf4, Z4, Z6, Z0        // Z0 | Z6&^Z4
	VMOVDQU16    Z0, STATES

	VPSRLW        $const_stateBits, Z2, Z2
	VPSUBW        REACH, Z2, Z2
	VPMAXSW       Z2, ESCAPES, K1, ESCAPES
	VEXTRACTI64X4 $1, Z2, Y3
	VPMOVSXWD     Y2, Z2
	VPMOVSXWD     Y3, Z3
	VMOVDQU32     Z2, K1, (VALUES)(CX*4)
	VMOVDQU32     Z3, K2, 64(VALUES)(CX*4)
	KXNORD        K0, K0, K1
	KXNORD        K0, K0, K2
	SUBQ          $32, CX
	JGE           next

	MOVQ     HEIGHT, newHeight+56(FP)
	VPCMPGTW REACH, ESCAPES, K1
	KMOVD    K1, AX
	MOVL     AX, escaped+64(FP)
	VZEROUPPER
	RET
