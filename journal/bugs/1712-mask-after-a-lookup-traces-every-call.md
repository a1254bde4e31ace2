# 1712: A global mask that followed a lookup had every call traced

**Fixed.** Found by reading.

**Cause.** A stand-in gives its ids to NumPy. The trace heard that as the model taking a length out of an input, so that any later mask might depend on values.

**Fix.** What a lookup takes is not heard.

**Test.** `test_a_mask_that_follows_a_lookup_costs_no_lasting_trace` failed before.
