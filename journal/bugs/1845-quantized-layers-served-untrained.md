# 1845: A Ranker served quantized layers untrained

**Fixed.** A wrong answer. A model that tested the adapters found it.

**How it showed.** A model scored with a `quantize_dynamic` copy of its tower, or had such a layer outside its towers. It was served with its first weights for good.

**Cause.** Such a layer has its weights in an object of C++, and the checks looked only for tensors.

**Fix.** It is refused as a plain tensor is, unless a load renews it or it is listed in `fixed`.

**Test.** `test_a_quantized_layer_must_be_listed` failed without the fix.
