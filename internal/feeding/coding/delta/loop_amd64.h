// This file is a loop over COUNT weights, of which there must be at least eight. A function defines
//
//	SETUP  to fill its constants,
//	BODY   to work on the vector of weights that starts at position CX, and
//	FOLD   if it has sums, to bring those of sixteen lanes into the low eight,
//
// and then includes the file, which assembles them twice: for AVX-512 and for AVX2. They name
// their vectors V0 to V14, and use only instructions that both sets have, or the macros below.
//
// With AVX-512 the loop takes sixteen weights at a time while it can, and then eight. If COUNT is no multiple
// of eight, the last vector overlaps the one before. A BODY that sums, or that works in place, cannot allow that.

#define V0 Z0
#define V1 Z1
#define V2 Z2
#define V3 Z3
#define V4 Z4
#define V5 Z5
#define V6 Z6
#define V7 Z7
#define V8 Z8
#define V9 Z9
#define V10 Z10
#define V11 Z11
#define V12 Z12
#define V13 Z13
#define V14 Z14

// The labels that a BODY may use.
#define LABEL_1 sixteen1
#define LABEL_2 sixteen2
#define LABEL_3 sixteen3

// STORE_SIGNS stores the top bit of each lane in a bitmap.
#define STORE_SIGNS(lanes, bitmap) \
	VPMOVD2M lanes, K1 \
	MOVQ     CX, DX    \
	SHRQ     $3, DX    \
	KMOVW    K1, (bitmap)(DX*1)

// STORE_HALVES and STORE_BYTES store the lanes of V0, which must fit.
#define STORE_HALVES(address) VPMOVDW Z0, address
#define STORE_BYTES(address) VPMOVDB Z0, address

	XORL CX, CX
	CMPB SIMD_LEVEL, $const_levelAVX512
	JNE  onlyEights
	SETUP
	SUBQ $16, COUNT
	JLT  sixteensDone

sixteen:
	BODY
	ADDQ $16, CX
	CMPQ CX, COUNT
	JLE  sixteen

sixteensDone:
#ifdef FOLD
	FOLD
#undef FOLD
#endif
	ADDQ $16, COUNT
	JMP  eightsLeft

#undef V0
#undef V1
#undef V2
#undef V3
#undef V4
#undef V5
#undef V6
#undef V7
#undef V8
#undef V9
#undef V10
#undef V11
#undef V12
#undef V13
#undef V14
#undef LABEL_1
#undef LABEL_2
#undef LABEL_3
#undef STORE_SIGNS
#undef STORE_HALVES
#undef STORE_BYTES

#define V0 Y0
#define V1 Y1
#define V2 Y2
#define V3 Y3
#define V4 Y4
#define V5 Y5
#define V6 Y6
#define V7 Y7
#define V8 Y8
#define V9 Y9
#define V10 Y10
#define V11 Y11
#define V12 Y12
#define V13 Y13
#define V14 Y14

#define LABEL_1 eight1
#define LABEL_2 eight2
#define LABEL_3 eight3

#define STORE_SIGNS(lanes, bitmap) \
	VMOVMSKPS lanes, AX \
	MOVQ      CX, DX    \
	SHRQ      $3, DX    \
	MOVB      AX, (bitmap)(DX*1)

#define STORE_HALVES(address) \
	VEXTRACTI128 $1, Y0, X1 \
	VPACKUSDW    X1, X0, X0 \
	VMOVDQU      X0, address

#define STORE_BYTES(address) \
	STORE_HALVES(X0)     \
	VPACKUSWB X0, X0, X0 \
	VMOVQ     X0, address

onlyEights:
	SETUP

eight:
	LEAQ    -8(COUNT), DX
	CMPQ    CX, DX
	CMOVQGT DX, CX
	BODY
	ADDQ    $8, CX

eightsLeft:
	CMPQ CX, COUNT
	JLT  eight

#undef V0
#undef V1
#undef V2
#undef V3
#undef V4
#undef V5
#undef V6
#undef V7
#undef V8
#undef V9
#undef V10
#undef V11
#undef V12
#undef V13
#undef V14
#undef LABEL_1
#undef LABEL_2
#undef LABEL_3
#undef STORE_SIGNS
#undef STORE_HALVES
#undef STORE_BYTES
#undef SETUP
#undef BODY
