//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// No input can make these loops read outside their tables. A context picks one of 16 offsets
// by its low bits, a symbol is capped, and a table leads from each state only to other states.

#define LANES R8
#define FIRST_TABLE R9
#define CONTEXTS SI
#define VALUES DI
#define COUNT BX

// LOAD_ARGUMENTS leaves the tables in AX.
#define LOAD_ARGUMENTS \
	MOVQ l+0(FP), LANES               \
	MOVQ tables+8(FP), AX             \
	MOVQ Tables_each(AX), FIRST_TABLE \
	MOVQ contexts+16(FP), CONTEXTS    \
	MOVQ values+24(FP), VALUES        \
	MOVQ count+32(FP), COUNT

// FIND_STATES makes STATES those of the vector at position CX.
#define FIND_STATES \
	MOVL CX, DX \
	ANDL $(const_laneCount-1), DX

#define STATES (LANES)(DX*4)

#define CONSTANT(value, lanes) \
	MOVL         $(value), DX \
	VMOVD        DX, X0       \
	VPBROADCASTD X0, lanes

// IN_RUN sets K1 to the lanes of the vector at CX that lie before the run's end.
#define IN_RUN \
	MOVQ    COUNT, AX  \
	SUBQ    CX, AX     \
	MOVL    $16, DX    \
	CMPQ    AX, DX     \
	CMOVQGT DX, AX     \
	MOVL    $-1, DX    \
	BZHIL   AX, DX, DX \
	KMOVW   DX, K1

// OFFSETS_OF_EIGHT leaves in Y0 the offsets of the tables, of which Y13 and Y14 hold eight each.
#define OFFSETS_OF_EIGHT \
	VMOVDQU   (CONTEXTS)(CX*4), Y2 \
	VPERMD    Y13, Y2, Y0          \
	VPERMD    Y14, Y2, Y1          \
	VPSLLD    $28, Y2, Y2          \
	VBLENDVPS Y2, Y1, Y0, Y0

// SHED is Table.step, given the offsets of the tables and the packed encodings.
// It leaves in offsets where the next states are.
#define SHED(offsets, encodings, state, width, spare, size, ones, flags) \
	FIND_STATES                        \
	VPADDD  STATES, size, state        \
	VMOVUPS state, (R10)(CX*4)         \
	VORPS   encodings, flags, flags    \
	VPADDD  encodings, state, width    \
	VPSLLD  $17, width, width          \
	VPSRLD  $(17+const_packedPoint), width, width \
	VPSLLVD width, ones, spare         \
	VXORPS  ones, spare, spare         \
	VMOVUPS spare, (R11)(CX*4)         \
	VPSRAD  $16, encodings, encodings  \
	VPADDD  encodings, offsets, offsets \
	VPSRLVD width, state, state        \
	VPADDD  state, state, state        \
	VPADDD  state, offsets, offsets

// func encodeSixteens(l *Lanes, tables *Tables, contexts *uint32, values *int32, count int, shed, masks *uint32) (escaped suspects)
TEXT ·encodeSixteens(SB), NOSPLIT, $0-58
	LOAD_ARGUMENTS
	MOVQ      shed+40(FP), R10
	MOVQ      masks+48(FP), R11
	VMOVDQU32 Tables_offsets(AX), Z14
	CONSTANT(const_Reach, Z12)
	CONSTANT(const_escape, Z11)
	CONSTANT(const_states, Z10)
	CONSTANT(-1, Z9)
	VPADDD    Z9, Z10, Z8
	VPXOR     X7, X7, X7
	XORL      CX, CX

next:
	IN_RUN
	VMOVDQU32.Z (CONTEXTS)(CX*4), K1, Z0
	VPTESTMD    Z0, Z0, K2
	VPERMD      Z14, Z0, Z0
	VPADDD.Z    (VALUES)(CX*4), Z12, K1, Z2
	VPMINUD     Z11, Z2, Z2                  // symbols

	// Most weights have context 0, whose 64 encodings fit in four vectors. That spares a gather.
	VMOVDQU32  Table_packed(FIRST_TABLE), Z1
	VPERMT2D   Table_packed+64(FIRST_TABLE), Z2, Z1
	VMOVDQU32  Table_packed+128(FIRST_TABLE), Z3
	VPERMT2D   Table_packed+192(FIRST_TABLE), Z2, Z3
	VPCMPGTD   Z12, Z2, K3
	VMOVDQA32  Z3, K3, Z1
	KORTESTW   K2, K2
	JZ         found
	VPSLLD     $2, Z2, Z2
	VPADDD     Z0, Z2, Z2
	VPGATHERDD Table_packed(FIRST_TABLE)(Z2*1), K2, Z1

found:
	SHED(Z0, Z1, Z2, Z3, Z4, Z10, Z9, Z7)
	KMOVW      K1, K2
	VMOVDQU32  STATES, Z1
	VPGATHERDD Table_next(FIRST_TABLE)(Z0*1), K2, Z1
	VPANDD     Z8, Z1, Z1
	VMOVDQU32  Z1, STATES
	ADDQ       $16, CX
	CMPQ       CX, COUNT
	JLT        next

	VPSLLD   $16, Z7, Z7
	VPMOVD2M Z7, K1
	KMOVW    K1, AX
	MOVW     AX, escaped+56(FP)
	VZEROUPPER
	RET

// func encodeEights(l *Lanes, tables *Tables, contexts *uint32, values *int32, count int, shed, masks *uint32) (escaped suspects)
TEXT ·encodeEights(SB), NOSPLIT, $0-58
	LOAD_ARGUMENTS
	MOVQ    shed+40(FP), R10
	MOVQ    masks+48(FP), R11
	VMOVDQU Tables_offsets(AX), Y13
	VMOVDQU Tables_offsets+32(AX), Y14
	CONSTANT(const_Reach, Y12)
	CONSTANT(const_escape, Y11)
	CONSTANT(const_states, Y10)
	CONSTANT(-1, Y9)
	VPADDD  Y9, Y10, Y8
	VPXOR   X7, X7, X7
	XORL    CX, CX

next:
	OFFSETS_OF_EIGHT
	VPADDD     (VALUES)(CX*4), Y12, Y2
	VPMINUD    Y11, Y2, Y2                             // symbols
	VPSLLD     $2, Y2, Y2
	VPADDD     Y0, Y2, Y2
	VMOVDQA    Y9, Y3
	VPXOR      X1, X1, X1
	VPGATHERDD Y3, Table_packed(FIRST_TABLE)(Y2*1), Y1
	SHED(Y0, Y1, Y2, Y3, Y4, Y10, Y9, Y7)
	VMOVDQA    Y9, Y3
	VPXOR      X1, X1, X1
	VPGATHERDD Y3, Table_next(FIRST_TABLE)(Y0*1), Y1
	VPAND      Y8, Y1, Y1
	VMOVDQU    Y1, STATES
	ADDQ       $8, CX
	CMPQ       CX, COUNT
	JLT        next

	VPSLLD    $16, Y7, Y7
	VMOVMSKPS Y7, AX
	MOVB      AL, AH
	MOVW      AX, escaped+56(FP)
	VZEROUPPER
	RET

#define STACK R10
#define HEIGHT R11

// WINDOW loads the top of the stack, from so many bytes below the top one. Lane k gets the 32 bits from
// bit 16k, so each field lies whole in one lane. It sets top to the height, counted from the window's start.
// Below the bottom it reads the zeros of bitstack.Margin.
#define WINDOW(bytes, window, top, topLow) \
	XORL         AX, AX                        \
	TESTQ        HEIGHT, HEIGHT                \
	CMOVQGT      HEIGHT, AX                    \
	MOVL         AX, R12                       \
	SHRQ         $3, AX                        \
	VPMOVZXWD    (0-bytes)(STACK)(AX*1), window \
	VPMOVZXWD    (2-bytes)(STACK)(AX*1), top   \
	VPSLLD       $16, top, top                 \
	VORPS        top, window, window           \
	ANDL         $7, R12                       \
	ADDL         $(8*bytes), R12               \
	VMOVD        R12, topLow                   \
	VPBROADCASTD topLow, top

// REFILL sets the states to the decodings' bases plus fields of the given widths, at those places in the window.
#define REFILL(decodings, widths, places, window, spare, ones, fifteen) \
	VPSRLD  $4, places, spare       \
	VPERMD  window, spare, window   \
	VANDPS  fifteen, places, places \
	VPSRLVD places, window, window  \
	VPSLLVD widths, ones, widths    \
	VANDNPS window, widths, window  \
	VPSRLD  $16, decodings, spare   \
	VPADDD  spare, window, window   \
	VMOVUPS window, STATES

// func decodeSixteens(l *Lanes, tables *Tables, contexts *uint32, values *int32, count int, stack *byte, height int) (newHeight int, escaped suspects)
TEXT ·decodeSixteens(SB), NOSPLIT, $0-66
	LOAD_ARGUMENTS
	MOVQ      stack+40(FP), STACK
	MOVQ      height+48(FP), HEIGHT
	VMOVDQU32 Tables_offsets(AX), Z14
	VPSRAD    $2, Z14, Z14
	CONSTANT(15, Z10)
	CONSTANT(-1, Z9)
	VPXOR     X8, X8, X8
	VPXOR     X7, X7, X7
	LEAQ      -1(COUNT), CX
	ANDQ      $-16, CX
	IN_RUN

next:
	FIND_STATES
	VMOVDQU32.Z (CONTEXTS)(CX*4), K1, Z0
	VPERMD      Z14, Z0, Z0
	VMOVDQU32   STATES, Z1
	VPADDD      Z1, Z0, Z0
	VPSLLD      $16, Z1, Z1                             // a lane past the run's end keeps its state, and pops nothing
	KMOVW       K1, K2
	VPGATHERDD  Table_decode(FIRST_TABLE)(Z0*4), K2, Z1
	VPSRLD      $8, Z1, Z2
	VPANDD      Z10, Z2, Z2                             // widths

	// Each lane's field lies below those of all later lanes.
	VALIGND $1, Z2, Z8, Z3
	VPADDD  Z2, Z3, Z3
	VALIGND $2, Z3, Z8, Z4
	VPADDD  Z4, Z3, Z3
	VALIGND $4, Z3, Z8, Z4
	VPADDD  Z4, Z3, Z3
	VALIGND $8, Z3, Z8, Z4
	VPADDD  Z4, Z3, Z3
	WINDOW(20, Z4, Z5, X5)
	VMOVD   X3, AX
	SUBQ    AX, HEIGHT
	VPSUBD  Z3, Z5, Z3
	REFILL(Z1, Z2, Z3, Z4, Z5, Z9, Z10)

	VPSLLD    $24, Z1, Z1
	VPSRAD    $24, Z1, Z1
	VMOVDQU32 Z1, K1, (VALUES)(CX*4)
	VPMAXSD   Z1, Z7, Z7
	KXNORW    K0, K0, K1
	SUBQ      $16, CX
	JGE       next

	MOVQ     HEIGHT, newHeight+56(FP)
	VPSRLD   $5, Z7, Z7
	VPTESTMD Z7, Z7, K1
	KMOVW    K1, AX
	MOVW     AX, escaped+64(FP)
	VZEROUPPER
	RET

// func decodeEights(l *Lanes, tables *Tables, contexts *uint32, values *int32, count int, stack *byte, height int) (newHeight int, escaped suspects)
TEXT ·decodeEights(SB), NOSPLIT, $0-66
	LOAD_ARGUMENTS
	MOVQ    stack+40(FP), STACK
	MOVQ    height+48(FP), HEIGHT
	VMOVDQU Tables_offsets(AX), Y13
	VMOVDQU Tables_offsets+32(AX), Y14
	VPSRAD  $2, Y13, Y13
	VPSRAD  $2, Y14, Y14
	CONSTANT(15, Y10)
	CONSTANT(-1, Y9)
	VPXOR   X7, X7, X7
	LEAQ    -8(COUNT), CX

next:
	FIND_STATES
	OFFSETS_OF_EIGHT
	VPADDD     STATES, Y0, Y0
	VMOVDQA    Y9, Y3
	VPXOR      X1, X1, X1
	VPGATHERDD Y3, Table_decode(FIRST_TABLE)(Y0*4), Y1
	VPSRLD     $8, Y1, Y2
	VPAND      Y10, Y2, Y2                             // widths

	VPSRLDQ    $4, Y2, Y3
	VPADDD     Y2, Y3, Y3
	VPSRLDQ    $8, Y3, Y4
	VPADDD     Y4, Y3, Y3
	VPERM2I128 $0x81, Y3, Y3, Y4
	VPSHUFD    $0, Y4, Y4
	VPADDD     Y4, Y3, Y3
	WINDOW(10, Y4, Y5, X5)
	VMOVD      X3, AX
	SUBQ       AX, HEIGHT
	VPSUBD     Y3, Y5, Y3
	REFILL(Y1, Y2, Y3, Y4, Y5, Y9, Y10)

	VPSLLD  $24, Y1, Y1
	VPSRAD  $24, Y1, Y1
	VMOVDQU Y1, (VALUES)(CX*4)
	VPMAXSD Y1, Y7, Y7
	SUBQ    $8, CX
	JGE     next

	MOVQ   HEIGHT, newHeight+56(FP)
	VPSLLD    $26, Y7, Y7
	VMOVMSKPS Y7, AX
	MOVB      AL, AH
	MOVW      AX, escaped+64(FP)
	VZEROUPPER
	RET
