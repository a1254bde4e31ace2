# 1256: Common libraries made every call traced

**Fixed.** A model that tested the adapters found it.

**How it showed.** With torchmetrics, a `TensorDict`, Lightning, Transformers, einops, pandas, OmegaConf, pydantic or Prometheus, a call took three to five times as long, and was never compiled.

**Cause.** The search for caches went into the library, and gave up at the first function that computes a name.

**Fix.** [It stays near the surface of installed packages](../capture-or-trace.md), and only the program's own code can make it give up. The nine programs take 1.02 to 1.21 times as long as their models.

That hid caches in installed packages, so [the search now goes deeper](1780-caches-in-installed-packages-are-served.md).

**Tests.** `test_an_ordinary_model_is_served[hasametric]` and `test_an_installed_layer_that_computes_names_is_not_traced_and_its_cache_raises` failed before.
