//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// Both loops keep the tables in BX, the contexts in SI, the values in DI, a
// position in CX, and the state's halves in R8 and R9.

// ENCODE adds the bits for the value at the given offset to those in R10. The
// low byte of R11 counts them, and escape flags gather above it.
#define ENCODE(offset, state) \
	MOVL    offset(SI)(CX*4), AX \
	MOVQ    Tables_each(BX)(AX*8), R13 \
	MOVL    offset(DI)(CX*4), AX \
	ADDL    $const_Reach, AX \
	CMPL    AX, R14 \
	CMOVLHI R14, AX \
	MOVL    Table_encode+encoding_bias(R13)(AX*8), DX \
	MOVLQSX Table_encode+encoding_start(R13)(AX*8), AX \
	ADDL    state, DX \
	SHRL    $16, DX \
	LEAQ    Table_next(R13)(AX*2), R13 \
	BZHIL   DX, state, AX \
	SHRXL   DX, state, state \
	MOVWLZX (R13)(state*2), state \
	SHLXQ   R11, AX, AX \
	ORQ     AX, R10 \
	ADDL    DX, R11

// func encodeGroups(s *State, tables *Tables, contexts *uint32, values *int32, count int, fields *bitstack.Field) (escaped bool)
TEXT ·encodeGroups(SB), NOSPLIT, $0-49
	MOVQ s+0(FP), AX
	MOVL State_first(AX), R8
	MOVL State_second(AX), R9
	ADDL $const_states, R8
	ADDL $const_states, R9
	MOVQ tables+8(FP), BX
	MOVQ contexts+16(FP), SI
	MOVQ values+24(FP), DI
	MOVQ count+32(FP), CX
	MOVQ fields+40(FP), R15
	MOVL $const_escape, R14
	XORL R12, R12

group:
	XORL R10, R10
	XORL R11, R11
	ENCODE(-4, R9)
	ENCODE(-8, R8)
	ENCODE(-12, R9)
	ENCODE(-16, R8)
	SHLQ $8, R10
	MOVB R11, R10
	ORL  R11, R12
	MOVQ R10, -8(R15)(CX*2)
	SUBQ $const_group, CX
	JNZ  group

	MOVQ s+0(FP), AX
	SUBL $const_states, R8
	SUBL $const_states, R9
	MOVL R8, State_first(AX)
	MOVL R9, State_second(AX)
	SHRL $8, R12
	SETNE escaped+48(FP)
	RET

// DECODE takes the value at the given offset from the low R11 bits of R10.
// R12 keeps the greatest value.
#define DECODE(offset, state) \
	MOVL    offset(SI)(CX*4), AX                          \
	MOVQ    Tables_each(BX)(AX*8), R13                               \
	MOVBLZX Table_decode+decoding_bits(R13)(state*4), DX  \
	MOVBLSX Table_decode+decoding_value(R13)(state*4), AX \
	MOVWLZX Table_decode+decoding_base(R13)(state*4), state \
	MOVL    AX, offset(DI)(CX*4)                          \
	CMPL    AX, R12                                       \
	CMOVLGT AX, R12                                       \
	SUBL    DX, R11                                       \
	SHRXQ   R11, R10, AX                                  \
	BZHIL   DX, AX, AX                                    \
	ADDL    AX, state

// func decodeGroups(s *State, tables *Tables, contexts *uint32, values *int32, count int, stack *byte, height int) (newHeight, done int, most int32)
TEXT ·decodeGroups(SB), NOSPLIT, $0-76
	MOVQ s+0(FP), AX
	MOVL State_first(AX), R8
	MOVL State_second(AX), R9
	MOVQ tables+8(FP), BX
	MOVQ contexts+16(FP), SI
	MOVQ values+24(FP), DI
	MOVQ stack+40(FP), R15
	MOVQ height+48(FP), R14
	XORL CX, CX
	XORL R12, R12

group:
	MOVQ R14, R11
	SUBQ $57, R14
	SARQ $3, R14             // the first of the eight bytes that end at the top
	MOVQ (R15)(R14*1), R10
	SHLQ $3, R14
	SUBQ R14, R11
	DECODE(0, R8)
	DECODE(4, R9)
	DECODE(8, R8)
	DECODE(12, R9)
	ADDQ R11, R14
	ADDQ $const_group, CX
	CMPQ CX, count+32(FP)
	JEQ  done
	CMPQ R14, $0
	JGE  group

done:
	MOVQ s+0(FP), AX
	MOVL R8, State_first(AX)
	MOVL R9, State_second(AX)
	MOVQ R14, newHeight+56(FP)
	MOVQ CX, done+64(FP)
	MOVL R12, most+72(FP)
	RET
