// What all users of loop_amd64.h share.

#define SIMD_LEVEL github·com∕larkfeed∕freshet∕internal∕feeding∕coding∕simd·Active(SB)

#define COUNT BX

// AT is the vector of a slice of words that the loop has reached.
#define AT(slice) (slice)(CX*4)

// CONSTANT sets every lane.
#define CONSTANT(value, lanes) \
	MOVL         $(value), AX \
	VMOVD        AX, X0       \
	VPBROADCASTD X0, lanes

// FOLD_HALVES combines the upper eight lanes of a vector with its lower eight.
#define FOLD_HALVES(operation, whole, lower) \
	VEXTRACTI64X4 $1, whole, Y0 \
	operation     Y0, lower, lower

// REDUCE combines the eight lanes of Y6 in AX, and those of Y7 in DX.
#define REDUCE(operation) \
	VPUNPCKLDQ   Y7, Y6, Y0    \
	VPUNPCKHDQ   Y7, Y6, Y6    \
	operation    Y0, Y6, Y6    \
	VEXTRACTI128 $1, Y6, X0    \
	operation    X0, X6, X6    \
	VPSHUFD      $0x4e, X6, X0 \
	operation    X0, X6, X6    \
	VMOVD        X6, AX        \
	VPEXTRD      $1, X6, DX

#define RETURN \
	VZEROUPPER \
	RET

// The slices of words and parts.
#define BASES SI
#define VALUES DI
#define CONTEXTS R8
#define STEPS R9
#define MASKS R10
#define NEAR_ZERO R11

// LOAD_SLICES takes the words from AX and the parts from DX.
#define LOAD_SLICES \
	MOVQ words_bases(AX), BASES       \
	MOVQ words_values(AX), VALUES     \
	MOVQ parts_contexts(DX), CONTEXTS \
	MOVQ parts_steps(DX), STEPS       \
	MOVQ parts_masks(DX), MASKS       \
	MOVQ parts_nearZero(DX), NEAR_ZERO
